#!/usr/bin/env python3
"""Runs writes that contend for rows, memory or event loops on a running local cluster, and checks their results.

Usage: write_contention.py DATA_DIR SCENARIO... Needs PyMySQL.
"""

import argparse
import concurrent.futures
import contextlib
import json
import multiprocessing
import os
import pathlib
import statistics
import time

import pymysql

READ_INTERVAL_SECONDS = 0.005
READER_COUNT = 20
READ_ROW_COUNT = 1000


class Cluster:
    def __init__(self, data_directory):
        self.password = (data_directory / "secrets/root.password").read_text().strip()
        self.routers = json.loads((data_directory / "cluster.json").read_text())["routers"]

    def connect(self, router_index=0):
        router = self.routers[router_index % len(self.routers)]
        return pymysql.connect(
            host=router["host"], port=router["mysql_port"], user="root", password=self.password,
            database="app", autocommit=True, max_allowed_packet=64 << 20, ssl_disabled=True,
        ).cursor()

    @contextlib.contextmanager
    def create_table(self, name, definition, rows=()):
        cursor = self.connect()
        cursor.execute(f"DROP TABLE IF EXISTS {name}")
        cursor.execute(f"CREATE TABLE {name} {definition}")
        try:
            for start in range(0, len(rows), 5000):
                end = start + 5000
                placeholders = ", ".join(["%s"] * len(rows[0]))
                cursor.executemany(f"INSERT INTO {name} VALUES ({placeholders})", rows[start:end])
            yield cursor
        finally:
            cursor.execute(f"DROP TABLE {name}")


def run_concurrently(function, count):
    with concurrent.futures.ThreadPoolExecutor(count) as executor:
        return list(executor.map(function, range(count)))


def query_row(cursor, statement):
    cursor.execute("SET read_mode = 'strong'")
    cursor.execute(statement)
    return cursor.fetchone()


def read_until_stopped(cluster, keys, stop, results):
    """Reads at a fixed rate. A latency runs from the intended start, and an error counts as infinite."""

    def read(reader_index):
        cursor, millis = cursors[reader_index], []
        while not stop.is_set():
            read_index = len(millis) * READER_COUNT + reader_index
            intended_start = start + read_index * READ_INTERVAL_SECONDS
            time.sleep(max(0, intended_start - time.perf_counter()))
            key = keys[read_index % len(keys)]
            try:
                cursor.execute("SELECT amount FROM contention_reads WHERE id = %s", [key])
                assert cursor.fetchall() == ((key,),), f"wrong row for id {key}"
                millis.append((time.perf_counter() - intended_start) * 1000)
            except pymysql.OperationalError:
                millis.append(float("inf"))
        return millis

    cursors = [cluster.connect() for _ in range(READER_COUNT)]
    for cursor in cursors:
        # A tighter bound bypasses the router's cache.
        cursor.execute("SET max_staleness = '4900ms'")
    start = time.perf_counter()
    results.put([latency for millis in run_concurrently(read, READER_COUNT) for latency in millis])


def measure_reads(cluster, keys, label, action):
    stop, results = multiprocessing.Event(), multiprocessing.Queue()
    reader = multiprocessing.Process(target=read_until_stopped, args=(cluster, keys, stop, results), daemon=True)
    reader.start()
    try:
        action()
    finally:
        stop.set()
    millis = sorted(results.get(timeout=60))
    print(
        f"  reads {label:8} p50 {statistics.median(millis):6.1f} ms, p99 {millis[len(millis) * 99 // 100]:6.1f} ms,"
        f" max {millis[-1]:6.1f} ms, {millis.count(float('inf'))} of {len(millis)} failed"
    )


def compare_reads(cluster, action):
    """Prints the latency of another client's point reads before and during the action."""
    keys = list(range(READ_ROW_COUNT))
    with cluster.create_table("contention_reads", "(id INT PRIMARY KEY, amount INT)", [(key, key) for key in keys]):
        measure_reads(cluster, keys, "warm-up", lambda: time.sleep(5))
        measure_reads(cluster, keys, "before", lambda: time.sleep(8))
        measure_reads(cluster, keys, "during", action)


def run_updates(cluster, row_count, overlaps):
    """Starts eight UPDATEs of row_count rows each at once, from all sites."""
    group_count = 1 if overlaps else 8
    rows = [(key, 0) for key in range(group_count * row_count)]

    def update(index):
        first_key = index % group_count * row_count
        cursor, start = cluster.connect(index), time.perf_counter()
        try:
            statement = "UPDATE contention SET version = version + 1 WHERE id BETWEEN %s AND %s"
            assert cursor.execute(statement, [first_key, first_key + row_count - 1]) == row_count
            return f"{time.perf_counter() - start:.1f} s"
        except pymysql.OperationalError as error:
            return f"error {error.args[0]} after {time.perf_counter() - start:.1f} s"

    with cluster.create_table("contention", "(id INT PRIMARY KEY, version INT)", rows) as cursor:
        results = run_concurrently(update, 8)
        print("  " + ", ".join(results))
        commit_count = sum("error" not in result for result in results)
        assert query_row(cursor, "SELECT SUM(version) FROM contention") == (commit_count * row_count,)


def run_hot_row(cluster, client_count, statements):
    """Has client_count clients of each router repeat the statements for 8 s."""

    def repeat(index):
        cursor, commit_count, error_count = cluster.connect(index), 0, 0
        deadline = time.perf_counter() + 8
        while time.perf_counter() < deadline:
            try:
                for statement in statements:
                    cursor.execute(statement)
                commit_count += 1
            except pymysql.OperationalError:
                cursor.execute("ROLLBACK")
                error_count += 1
        return commit_count, error_count

    router_count = len(cluster.routers)
    rows = [(key, 0) for key in range(8)]
    with cluster.create_table("contention", "(id INT PRIMARY KEY, version INT)", rows) as cursor:
        commit_counts, error_counts = zip(*run_concurrently(repeat, client_count * router_count))
        by_router = [sum(commit_counts[index::router_count]) for index in range(router_count)]
        print(f"  commits by router {by_router}, {sum(error_counts)} errors: {'; '.join(statements)}")
        assert query_row(cursor, "SELECT version FROM contention WHERE id = 1") == (sum(commit_counts),)


def run_hot_rows(cluster, arguments):
    update, select = "UPDATE contention SET version = version + 1", "SELECT version FROM contention WHERE id = 1"
    for statements in (
        [update + " WHERE id = 1"],
        [update],
        ["BEGIN", update + " WHERE id = 1", "COMMIT"],
        ["BEGIN", select + " FOR UPDATE", update + " WHERE id = 1", "COMMIT"],
        ["BEGIN", select, update + " WHERE id = 1", "COMMIT"],
        ["BEGIN", select + " FOR SHARE", update + " WHERE id = 1", "COMMIT"],
    ):
        run_hot_row(cluster, arguments.clients_per_router, statements)


def run_large_rows(cluster, arguments):
    value = os.urandom(8_000_000).hex()

    def write_and_read():
        start = time.perf_counter()
        for key in range(arguments.large_rows):
            cursor.execute(f"INSERT INTO contention VALUES ({key}, '{value}')")
        print(f"  written in {time.perf_counter() - start:.1f} s")
        stream = cursor.connection.cursor(pymysql.cursors.SSCursor)
        stream.execute("SELECT body FROM contention")
        assert sum(row == (value,) for row in stream) == arguments.large_rows
        print(f"  read after {time.perf_counter() - start:.1f} s")

    with cluster.create_table("contention", "(id INT PRIMARY KEY, body LONGTEXT)") as cursor:
        compare_reads(cluster, write_and_read)


def run_bulk_write(cluster, _arguments):
    """Updates 100,000 rows of one shard, six times."""

    def update():
        for _ in range(6):
            start = time.perf_counter()
            assert cursor.execute("UPDATE contention SET version = version + 1 WHERE tenant = 1") == len(rows)
            print(f"  UPDATE took {time.perf_counter() - start:.1f} s")
            time.sleep(1)

    rows = [(1, key, 0, "x" * 100) for key in range(100_000)]
    definition = "(tenant INT, id INT, version INT, body VARCHAR(100), PRIMARY KEY (tenant, id))"
    with cluster.create_table("contention", definition, rows) as cursor:
        compare_reads(cluster, update)
        assert query_row(cursor, "SELECT MIN(version), MAX(version) FROM contention") == (6, 6)


SCENARIOS = {
    "same-rows": lambda cluster, arguments: run_updates(cluster, arguments.updated_rows, overlaps=True),
    "distinct-rows": lambda cluster, arguments: run_updates(cluster, arguments.updated_rows, overlaps=False),
    "hot-row": run_hot_rows,
    "large-rows": run_large_rows,
    "bulk-write": run_bulk_write,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=pathlib.Path)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--updated-rows", type=int, default=250_000)
    parser.add_argument("--clients-per-router", type=int, default=4)
    parser.add_argument("--large-rows", type=int, default=200)
    arguments = parser.parse_args()
    for name in arguments.scenarios:
        print(name, flush=True)
        SCENARIOS[name](Cluster(arguments.data_directory), arguments)


if __name__ == "__main__":
    main()
