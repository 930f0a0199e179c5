# shellcheck shell=bash
# Bash sources this through BASH_ENV when it starts bin/cellgate, so a process that a scenario
# restarts is pinned too. Each site gets SITE_CORES cores, and any other command the remaining ones.
case $* in
  node*--id\ *-a-[0-9] | router*--id\ *-a-[0-9]) cores=0-$((SITE_CORES - 1)) ;;
  node*--id\ *-b-[0-9] | router*--id\ *-b-[0-9]) cores=$SITE_CORES-$((2 * SITE_CORES - 1)) ;;
  node*--id\ *-c-[0-9] | router*--id\ *-c-[0-9]) cores=$((2 * SITE_CORES))-$((3 * SITE_CORES - 1)) ;;
  *) cores=$((3 * SITE_CORES))-$(($(nproc --all) - 1)) ;;
esac
taskset --pid --cpu-list "$cores" $$ >/dev/null
