#!/usr/bin/env bash
# Writes an archive that CompatibilityIT opens.
# Usage: create-fixture.sh RELEASED_CELLGATE OUTPUT.tar.gz [PORT [KILL|TERM [OPTIONS OF cluster up]]]
# Run it once for each release that changes a stored format. Never regenerate an existing archive.
set -euo pipefail
cellgate=$1
output_file=$(realpath "$2")
port=${3:-15306}
signal=${4:-KILL}
work_directory=$(mktemp -d)
cluster=(--data-dir "$work_directory/cluster")
export CELLGATE_PASSWORD=test-password MYSQL_PWD=test-password

run_sql() {
  mariadb --no-defaults --default-character-set=utf8mb4 -h 127.0.0.1 -P "$port" -u root -N -B app "$@"
}

"$cellgate" cluster up "${cluster[@]}" --shards 2 --port "$port" --link-rtt 10ms "${@:5}"
run_sql <"$(dirname "$0")/data.sql"
run_sql -e "CREATE USER no_rights IDENTIFIED BY 'secret'; CREATE USER reader IDENTIFIED BY 'secret';
  CREATE USER writer IDENTIFIED BY 'secret'; CREATE USER administrator IDENTIFIED BY 'secret';
  GRANT SELECT ON *.* TO reader; GRANT SELECT, INSERT, UPDATE, DELETE ON *.* TO writer;
  GRANT ALL ON *.* TO administrator"
# The engines flush once a minute. Later writes are only in the logs.
sleep 75
"$cellgate" export "${cluster[@]}" --database app --tables accounts --output "$work_directory/export"

# An export that is killed after it has retained its cut.
"$cellgate" export "${cluster[@]}" --database app --tables all_types,accounts --format csv --rate 1B \
  --output "$work_directory/unfinished-export" >"$work_directory/export.log" 2>&1 &
until grep -qs 'Exporting at' "$work_directory/export.log"; do sleep 0.05; done
kill -9 $!

run_sql -e "UPDATE accounts SET balance = balance + id; SELECT @@position_token" >"$work_directory/token.txt"
sleep 1
mapfile -t pids < <("$cellgate" cluster status "${cluster[@]}" --json |
  python3 -c 'import json, sys; s = json.load(sys.stdin); [print(p["pid"]) for p in s["nodes"] + s["routers"]]')
# The router then sends no RESOLVE, and the nodes die before they ask each other.
"$cellgate" fault lag "${cluster[@]}" --id router-a-0 --delay 60s
run_sql -e "BEGIN; SELECT k FROM key_int FOR UPDATE; UPDATE accounts SET balance = balance + 1000; COMMIT" >/dev/null
kill -s "$signal" "${pids[@]}"
sleep 1
"$cellgate" cluster down "${cluster[@]}"
tar -C "$work_directory" --exclude=logs --exclude='LOG*' --exclude=export.log -czf "$output_file" .
rm -rf "$work_directory"
