#!/usr/bin/env bash
# Writes an archive that CompatibilityIT and UnfinishedWorkIT open.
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
# The order of amount differs from that of id.
rows=$(python3 -c 'print(",".join(f"({i}, {i * 37 % 240}, REPEAT(0, 1000))" for i in range(240)))')
for table in exported plain_build unique_build staged_build; do
  run_sql <<<"CREATE TABLE $table (id INT PRIMARY KEY, amount INT NOT NULL, padding TEXT); INSERT INTO $table VALUES $rows"
done
run_sql -e "CREATE INDEX by_amount ON exported (amount)"
# The engines flush once a minute. Later writes are only in the logs.
sleep 75
"$cellgate" export "${cluster[@]}" --database app --tables accounts --output "$work_directory/export"

# An export that is killed after it has retained its cut.
"$cellgate" export "${cluster[@]}" --database app --tables all_types,accounts --format csv --rate 1B \
  --output "$work_directory/unfinished-export" >"$work_directory/export.log" 2>&1 &
until grep -qs 'Exporting at' "$work_directory/export.log"; do sleep 0.05; done
kill -9 $!

# An export with a filter on an indexed column, killed after its first files.
"$cellgate" export "${cluster[@]}" --database app --tables exported --where 'amount < 60' --format csv --rate 10kB \
  --file-size 10kB --output "$work_directory/partial-export" >"$work_directory/export.log" 2>&1 &
until [ -e "$work_directory/partial-export/exported/shard-0001-00001.csv" ]; do sleep 0.05; done
kill -9 $!

# Three index builds that wait for a locked row until the processes end.
{
  echo "BEGIN;"
  printf 'SELECT id FROM %s WHERE id = 180 FOR UPDATE;\n' plain_build unique_build staged_build
  while sleep 1; do echo "SELECT 1;"; done
} | run_sql >/dev/null 2>&1 &
sleep 1
run_sql -e "CREATE INDEX by_amount ON plain_build (amount)" 2>/dev/null &
run_sql -e "CREATE UNIQUE INDEX by_amount ON unique_build (amount, id)" 2>/dev/null &
run_sql -e "ALTER TABLE staged_build ADD fee INT NOT NULL DEFAULT 5, ADD INDEX by_amount (amount, fee)" 2>/dev/null &
sleep 3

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
