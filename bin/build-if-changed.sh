# shellcheck shell=bash disable=SC2154
# Sourced by bin/cellgate in a checkout, with $root and $home set. Builds $home if a source is newer.

stamp_file=$home/build.stamp
lock_link=$root/cli/target/build.lock

is_build_current() {
  [ -f "$stamp_file" ] &&
    [ -z "$(find "$root/pom.xml" "$root"/*/pom.xml "$root"/*/src/main "$root/bin" -newer "$stamp_file" -print -quit)" ]
}

# Creating a symbolic link is atomic, and its target records the owner. flock is not on every system.
acquire_build_lock() {
  local owner_pid
  mkdir -p "$root/cli/target"
  until ln -s "$$" "$lock_link" 2>/dev/null; do
    [ -w "$root/cli/target" ] || { echo "cellgate: cannot build, because $root/cli/target is not writable." >&2; exit 1; }
    owner_pid=$(readlink "$lock_link") || continue
    if ! kill -0 "$owner_pid" 2>/dev/null && [ "$(readlink "$lock_link")" = "$owner_pid" ]; then
      rm -f "$lock_link"
    fi
    sleep 0.2
  done
}

build_distribution() {
  local log_file=$root/cli/target/build.log
  echo "Building cellgate (log: $log_file)..." >&2
  # The stamp has the start time, so that an edit during the build causes another one.
  touch "$log_file.stamp"
  if ! "$root/bin/mvn" -Dquick -Dmaven.test.skip=true -T 1C -pl cli -am package >"$log_file" 2>&1 </dev/null; then
    tail -n 40 "$log_file" >&2
    exit 1
  fi
  mv "$log_file.stamp" "$stamp_file"
}

if ! is_build_current; then
  acquire_build_lock
  trap 'rm -f "$lock_link"' EXIT
  is_build_current || build_distribution
  rm -f "$lock_link"
  trap - EXIT
fi
