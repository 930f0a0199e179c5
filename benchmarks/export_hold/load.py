#!/usr/bin/env python3
"""Fills the accounts table, and writes its row count and checksum to OUTPUT/load.json."""

import argparse
import hashlib
import itertools
import json
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymysql
from cluster import connect
from pymysql.constants.ER import DUP_ENTRY

BATCH_ROW_COUNT = 1000
CONNECTION_COUNT = 12
MAX_ATTEMPTS = 100
ROW_BYTES = 2020
SCHEMA = [
    """CREATE TABLE accounts (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL,
      profile VARCHAR(2000) NOT NULL)""",
    """CREATE TABLE transfers (id BIGINT PRIMARY KEY, payer_id BIGINT NOT NULL,
      payee_id BIGINT NOT NULL, amount BIGINT NOT NULL)""",
]


def insert_batch(connection: pymysql.Connection, batch_index: int) -> int:
    """Returns the sum of the first 60 bits of each row's MD5."""
    rows, checksum = [], 0
    for account_id in range(batch_index * BATCH_ROW_COUNT, (batch_index + 1) * BATCH_ROW_COUNT):
        profile = os.urandom(375).hex() * 3
        profile = profile[:2000]
        checksum += int(hashlib.md5(f"{account_id}{profile}".encode()).hexdigest()[:15], 16)
        rows.append(f"({account_id},0,'{profile}')")
    for _ in range(MAX_ATTEMPTS):
        try:
            connection.query("INSERT INTO accounts VALUES " + ",".join(rows))
            return checksum
        except pymysql.MySQLError as error:
            if error.args[0] == DUP_ENTRY:  # An attempt with an unknown outcome committed.
                return checksum
            print(f"batch {batch_index}: {error}", flush=True)
            time.sleep(1)
    raise RuntimeError(f"batch {batch_index} failed {MAX_ATTEMPTS} times")


def insert_batches(
    options: argparse.Namespace, router_index: int, batch_indexes: Iterator[int]
) -> list[int]:
    connection = connect(options.config, router_index)
    checksums = []
    while time.time() < options.deadline:
        batch_index = next(batch_indexes)
        if batch_index * BATCH_ROW_COUNT * ROW_BYTES >= options.gigabytes * 1e9:
            break
        checksums.append(insert_batch(connection, batch_index))
        if batch_index % 100 == 0:
            print(time.strftime("%T"), batch_index * BATCH_ROW_COUNT, "rows", flush=True)
    return checksums


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--gigabytes", type=float, required=True, help="row data of all shards")
    parser.add_argument("--deadline", type=float, default=float("inf"), help="Unix time to stop at")
    options = parser.parse_args()
    for statement in SCHEMA:
        connect(options.config, 0).query(statement)
    batch_indexes = itertools.count()
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        loaders = [
            pool.submit(insert_batches, options, index, batch_indexes)
            for index in range(CONNECTION_COUNT)
        ]
    checksums = [checksum for loader in loaders for checksum in loader.result()]
    summary = {"row_count": len(checksums) * BATCH_ROW_COUNT, "checksum": sum(checksums)}
    (options.output / "load.json").write_text(json.dumps(summary))


if __name__ == "__main__":
    main()
