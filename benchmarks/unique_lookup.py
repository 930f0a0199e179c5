#!/usr/bin/env python3
"""Compares the server CPU of a lookup through a global unique key with that of a point read, on a local cluster.

Usage: unique_lookup.py DATA_DIR. Needs PyMySQL and sysbench. CPU is that of all routers and nodes, less their idle use.
"""

import argparse
import json
import os
import pathlib
import re
import subprocess
import time

import pymysql

DIRECTORY = pathlib.Path(__file__).resolve().parent
ROWS_PER_INSERT = 1000


def read_cpu_seconds(pids):
    fields = (pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def measure_cores(pids, action):
    """Returns the cores that the processes used during the action, its seconds, and its result."""
    cpu_seconds, start = read_cpu_seconds(pids), time.perf_counter()
    result = action()
    seconds = time.perf_counter() - start
    return (read_cpu_seconds(pids) - cpu_seconds) / seconds, seconds, result


def run_reads(router, password, column, arguments):
    """Returns the number of reads and their p99 in milliseconds."""
    output = subprocess.run(
        ["sysbench", DIRECTORY / "unique_lookup.lua", f"--mysql-host={router['host']}",
         f"--mysql-port={router['mysql_port']}", "--mysql-user=root", f"--mysql-password={password}", "--mysql-db=app",
         f"--column={column}", f"--rows={arguments.rows}", f"--rate={arguments.rate}", f"--time={arguments.seconds}",
         "--threads=64", "--percentile=99", "run"],
        check=True, capture_output=True, text=True,
    ).stdout
    return int(re.search(r"number of events:\s+(\d+)", output)[1]), float(re.search(r"percentile:\s+(\S+)", output)[1])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=pathlib.Path)
    parser.add_argument("--rows", type=int, default=100_000)
    parser.add_argument("--rate", type=int, default=10_000)
    parser.add_argument("--seconds", type=int, default=20)
    arguments = parser.parse_args()
    password = (arguments.data_directory / "secrets/root.password").read_text().strip()
    router = json.loads((arguments.data_directory / "cluster.json").read_text())["routers"][0]
    status = json.loads(subprocess.check_output(
        [DIRECTORY.parent / "bin/cellgate", "cluster", "status", "--json", "--data-dir", arguments.data_directory]))
    pids = [process["pid"] for process in status["nodes"] + status["routers"]]
    cursor = pymysql.connect(
        host=router["host"], port=router["mysql_port"], user="root", password=password, database="app", autocommit=True
    ).cursor()
    cursor.execute(
        "CREATE TABLE unique_lookup (id INT PRIMARY KEY, email VARCHAR(80) NOT NULL UNIQUE, name VARCHAR(40))"
    )
    try:
        for first in range(1, arguments.rows + 1, ROWS_PER_INSERT):
            ids = range(first, min(first + ROWS_PER_INSERT, arguments.rows + 1))
            cursor.executemany(
                "INSERT INTO unique_lookup VALUES (%s, %s, %s)",
                [(key, f"user{key}@example.com", f"name {key}") for key in ids],
            )
        for label in ("warm-up", "run 1", "run 2", "run 3"):
            idle_cores, _, _ = measure_cores(pids, lambda: time.sleep(5))
            costs = {}
            for column in ("id", "email"):
                cores, seconds, (count, p99) = measure_cores(
                    pids, lambda: run_reads(router, password, column, arguments)
                )
                costs[column] = (cores - idle_cores) * seconds / count
                print(f"{label:8} by {column:5} {1e6 * costs[column]:7.1f} us of CPU per read, p99 {p99} ms")
            print(f"{label:8} a unique lookup costs {costs['email'] / costs['id']:.2f} point reads")
    finally:
        cursor.execute("DROP TABLE unique_lookup")


if __name__ == "__main__":
    main()
