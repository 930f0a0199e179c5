#!/usr/bin/env python3
"""Times commits, and reads with a just-acknowledged token, on a running local cluster.

Usage: commit_latency.py DATA_DIR. Needs PyMySQL. Each writer is one connection on an otherwise idle cluster.
"""

import json
import pathlib
import statistics
import sys
import time

import pymysql

SAMPLE_COUNT = 200
UPDATE = "UPDATE commit_latency SET version = version + 1 WHERE id IN %s"


def run_timed(cursor, statement, arguments=None):
    start = time.perf_counter()
    cursor.execute(statement, arguments)
    return (time.perf_counter() - start) * 1000


def print_percentiles(label, millis):
    p99 = statistics.quantiles(millis, n=100)[98]
    print(f"{label:50} p50 {statistics.median(millis):5.1f} ms  p99 {p99:5.1f} ms")


def find_keys_with_primary_in(site, cursor):
    """Returns one key on each shard whose primary is in the site."""
    keys_by_copy = {}
    for key in range(64):
        cursor.execute("EXPLAIN " + UPDATE, [(key,)])
        copies = [word for word in " ".join(map(str, cursor.fetchone())).split() if f"-{site}-" in word]
        if copies:
            keys_by_copy.setdefault(copies[0], key)
    return list(keys_by_copy.values())


def measure(writer, readers, keys, label):
    commit_millis, read_millis = [], []
    for sample in range(SAMPLE_COUNT):
        if len(keys) == 1:
            commit_millis.append(run_timed(writer, UPDATE, [keys]))
        else:
            writer.execute("BEGIN")
            writer.execute(UPDATE, [keys])
            commit_millis.append(run_timed(writer, "COMMIT"))
        writer.execute("SELECT @@position_token")
        reader = readers[sample % len(readers)]
        key = keys[sample % len(keys)]
        query = "SELECT /*+ POSITION_TOKEN(%s) */ version FROM commit_latency WHERE id = %s"
        read_millis.append(run_timed(reader, query, [writer.fetchone()[0], key]))
        version = reader.fetchone()
        writer.execute("SELECT version FROM commit_latency WHERE id = %s", [key])
        assert writer.fetchone() == version, "the token read missed the write"
    print_percentiles(f"commit, {label}", commit_millis)
    print_percentiles("  token read in any site", read_millis)


def main():
    data_directory = pathlib.Path(sys.argv[1])
    password = (data_directory / "secrets/root.password").read_text().strip()
    cursors = {
        router["site"]: pymysql.connect(
            host=router["host"], port=router["mysql_port"], user="root", password=password, db="app", autocommit=True
        ).cursor()
        for router in json.loads((data_directory / "cluster.json").read_text())["routers"]
    }
    cursors["a"].execute("CREATE TABLE commit_latency (id INT PRIMARY KEY, version INT NOT NULL)")
    try:
        cursors["a"].executemany("INSERT INTO commit_latency VALUES (%s, %s)", [(key, 0) for key in range(64)])
        keys_by_site = {site: find_keys_with_primary_in(site, cursors["a"]) for site in cursors}
        home, away, _ = sorted(cursors, key=lambda site: -len(keys_by_site[site]))
        for shard_count in (1, 2):
            for site, origin in ((home, "the primaries' site"), (away, "another site")):
                keys = keys_by_site[home][:shard_count]
                measure(cursors[site], list(cursors.values()), keys, f"{shard_count} shard(s), from {origin}")
    finally:
        cursors["a"].execute("DROP TABLE commit_latency")


if __name__ == "__main__":
    main()
