# shellcheck shell=bash
# Bash sources this through BASH_ENV when it starts bin/cellgate, so a process that a scenario
# restarts is pinned too. Each site gets SITE_CORES cores, counted from FIRST_CORE (default 0), and
# any other command the remaining ones up to LAST_CORE (default: the machine's last).
first_core=${FIRST_CORE:-0}
core_count=$SITE_CORES
case $* in
  node*--id\ *-a-[0-9] | router*--id\ *-a-[0-9]) ;;
  node*--id\ *-b-[0-9] | router*--id\ *-b-[0-9]) first_core=$((first_core + SITE_CORES)) ;;
  node*--id\ *-c-[0-9] | router*--id\ *-c-[0-9]) first_core=$((first_core + 2 * SITE_CORES)) ;;
  *)
    first_core=$((first_core + 3 * SITE_CORES))
    core_count=$((${LAST_CORE:-$(($(nproc --all) - 1))} + 1 - first_core))
    ;;
esac
taskset --pid --cpu-list "$first_core-$((first_core + core_count - 1))" $$ >/dev/null
