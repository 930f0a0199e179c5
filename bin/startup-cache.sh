# shellcheck shell=bash disable=SC2154
# Sourced by bin/cellgate. Adds the JVM's ahead-of-time cache to $options, first building it for
# the commands that start many processes. The name ties a cache to one build and one JDK.

cache_file=$home/cache/$(cat "$home"/lib/cellgate*.jar "$JAVA_HOME/release" | cksum | cut -d ' ' -f 1).aot

build_startup_cache() {
  local temporary_file=$cache_file.$$
  mkdir -p "$home/cache"
  echo "Building the startup cache, once for this installation..." >&2
  if "$JAVA_HOME/bin/java" "${options[@]}" -XX:+UseSerialGC -Xmx1g -XX:TieredStopAtLevel=1 \
    -XX:AOTCacheOutput="$temporary_file" -jar "$home/lib/cellgate.jar" startup-cache \
    >"$home/cache/build.log" 2>&1 </dev/null && [ -f "$temporary_file" ]; then
    rm -f "$home"/cache/*.aot
    mv "$temporary_file" "$cache_file"
  else
    rm -f "$temporary_file"
    echo "cellgate: the startup cache could not be built; see $home/cache/build.log." >&2
    return 1
  fi
}

case "$* " in
  *' --help '* | *' -h '*) ;;
  'startup-cache ')
    [ -f "$cache_file" ] || build_startup_cache
    exit
    ;;
  'cluster up '* | 'cluster start '* | 'demo '*)
    # Without the cache, processes only start more slowly.
    if [ ! -f "$cache_file" ] && [ -w "$home" ]; then
      build_startup_cache || true
    fi
    ;;
esac

if [ -f "$cache_file" ]; then
  options+=(-XX:AOTCache="$cache_file" -Xlog:aot=off -Xlog:cds=off)
  # Replaying the short training run would keep every method that it saw from the optimizing compiler.
  options+=(-XX:+UnlockDiagnosticVMOptions -XX:-AOTReplayTraining)
fi
