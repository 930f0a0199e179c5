#!/usr/bin/env python3
"""Measures a job queue with FOR UPDATE SKIP LOCKED on a running local cluster, and checks each job ran once.

Usage: job_queue.py DATA_DIR. Needs PyMySQL. The workers are spread over the routers of all sites.
"""

import argparse
import collections
import concurrent.futures
import json
import pathlib
import time

import pymysql

DEADLOCK = 1213
CLAIM = "SELECT id FROM job_queue WHERE state = 'ready' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"


def run_worker(cursor):
    """Takes jobs until it finds none. Returns their ids and the number of rollbacks."""
    job_ids, rollback_count = [], 0
    while True:
        try:
            cursor.execute("BEGIN")
            has_job = cursor.execute(CLAIM)
            if has_job:
                (job_id,) = cursor.fetchone()
                cursor.execute("UPDATE job_queue SET state = 'done', run_count = run_count + 1 WHERE id = %s", [job_id])
            cursor.execute("COMMIT")
        except pymysql.OperationalError as error:
            if error.args[0] != DEADLOCK:
                raise
            rollback_count += 1
            continue
        if not has_job:
            return job_ids, rollback_count
        job_ids.append(job_id)


def measure_queue(cursors, level, has_index, job_count):
    setup = cursors[0]
    setup.execute(
        "CREATE TABLE job_queue (id INT PRIMARY KEY, state VARCHAR(8) NOT NULL, run_count INT NOT NULL"
        + (", KEY (state))" if has_index else ")")
    )
    try:
        setup.executemany("INSERT INTO job_queue VALUES (%s, %s, %s)", [(key, "ready", 0) for key in range(job_count)])
        for cursor in cursors:
            cursor.execute("SET SESSION TRANSACTION ISOLATION LEVEL " + level)
        start = time.perf_counter()
        with concurrent.futures.ThreadPoolExecutor(len(cursors)) as executor:
            results = list(executor.map(run_worker, cursors))
        seconds = time.perf_counter() - start
        claims = collections.Counter(job_id for job_ids, _ in results for job_id in job_ids)
        assert claims == collections.Counter(range(job_count)), "a job was not claimed exactly once"
        setup.execute("SELECT COUNT(*) FROM job_queue WHERE run_count = 1 FOR SHARE")
        assert setup.fetchone() == (job_count,), "a job's run_count is not 1"
        print(
            f"{level:15} {'index on state' if has_index else 'no index':14} {job_count / seconds:6.1f} jobs/s,"
            f" {sum(rollback_count for _, rollback_count in results)} rollbacks"
        )
    finally:
        setup.execute("DROP TABLE job_queue")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=pathlib.Path)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--jobs", type=int, default=1000)
    arguments = parser.parse_args()
    password = (arguments.data_directory / "secrets/root.password").read_text().strip()
    routers = json.loads((arguments.data_directory / "cluster.json").read_text())["routers"]
    cursors = [
        pymysql.connect(
            host=router["host"], port=router["mysql_port"], user="root", password=password,
            database="app", autocommit=True,
        ).cursor()
        for router in (routers[worker % len(routers)] for worker in range(arguments.workers))
    ]
    for level in ("REPEATABLE READ", "READ COMMITTED"):
        for has_index in (True, False):
            measure_queue(cursors, level, has_index, arguments.jobs)


if __name__ == "__main__":
    main()
