# shellcheck shell=bash
# Sourced by the scripts in bin/. Exports JAVA_HOME as a JDK 25 or newer, or exits with instructions.

is_supported_jdk() {
  [ -x "$1/bin/javac" ] && [ -r "$1/release" ] || return 1
  local major_version
  major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  [ "${major_version:-0}" -ge 25 ]
}

find_jdk() {
  local path_java candidate
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "cellgate needs JDK 25 or newer and found none in JAVA_HOME, PATH or the usual install directories." >&2
  echo "Install one (for example from https://adoptium.net), or set JAVA_HOME to it." >&2
  exit 1
}

find_jdk
