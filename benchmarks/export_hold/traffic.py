#!/usr/bin/env python3
"""Sends open-loop requests of one kind, and appends one line per request to OUTPUT/KIND.csv.

A line has the request's id, its intended start as Unix time, and its latency in seconds, which is
infinite if it failed.
"""

import argparse
import itertools
import json
import math
import random
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import TextIO

import pymysql
from cluster import connect
from pymysql.cursors import Cursor

CONNECTION_COUNT = 24
SCATTER_PRIME = 2_654_435_761


def choose_hot_account(row_count: int) -> int:
    """Approximates Zipf with exponent 1: the hottest of 10 million accounts has 4% of requests."""
    return int(row_count ** random.random()) * SCATTER_PRIME % row_count


def read_account(cursor: Cursor, _request_id: int, row_count: int) -> None:
    account_id = choose_hot_account(row_count)
    cursor.execute(f"SELECT id, balance FROM accounts WHERE id = {account_id}")
    if [row[0] for row in cursor.fetchall()] != [account_id]:
        raise pymysql.DataError(f"wrong result for account {account_id}")


def transfer_money(cursor: Cursor, request_id: int, row_count: int) -> None:
    """Payers are uniform, so that compaction has to replace files across the whole key range."""
    payer_id, payee_id = random.randrange(row_count), choose_hot_account(row_count)
    amount = random.randrange(1, 10_000)
    cursor.execute("BEGIN")
    cursor.execute(f"INSERT INTO transfers VALUES ({request_id}, {payer_id}, {payee_id}, {amount})")
    for account_id, change in sorted([(payer_id, -amount), (payee_id, amount)]):
        cursor.execute(f"UPDATE accounts SET balance = balance + {change} WHERE id = {account_id}")
    cursor.execute("COMMIT")


def rewrite_profiles(cursor: Cursor, _request_id: int, row_count: int) -> None:
    """Changes 100 accounts: enough volume for compaction to reach the last level."""
    first_id = random.randrange(row_count)
    cursor.execute(
        "UPDATE accounts SET profile = CONCAT(SUBSTRING(profile, 2), 'x')"
        f" WHERE id BETWEEN {first_id} AND {first_id + 99}"
    )


REQUESTS = {"reads": read_account, "transfers": transfer_money, "rewrites": rewrite_profiles}


def send_requests(
    options: argparse.Namespace, router_index: int, request_ids: Iterator[int], log: TextIO
) -> None:
    row_count = json.loads((options.output / "load.json").read_text())["row_count"]
    connection = None
    for request_id in request_ids:
        start_time = request_id / options.rate
        time.sleep(max(0, start_time - time.time()))
        try:
            connection = connection or connect(options.config, router_index)
            REQUESTS[options.kind](connection.cursor(), request_id, row_count)
            latency = time.time() - start_time
        except pymysql.MySQLError as error:
            print(time.strftime("%T"), request_id, error, file=sys.stderr)
            connection, latency = None, math.inf
        log.write(f"{request_id},{start_time:.3f},{latency:.5f}\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=REQUESTS)
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--rate", type=int, required=True, help="requests per second")
    options = parser.parse_args()
    request_ids = itertools.count(int(time.time() + 1) * options.rate)
    with (
        (options.output / f"{options.kind}.csv").open("a", buffering=1) as log,
        ThreadPoolExecutor(CONNECTION_COUNT) as pool,
    ):
        senders = [
            pool.submit(send_requests, options, index, request_ids, log)
            for index in range(CONNECTION_COUNT)
        ]
        for sender in as_completed(senders):
            print("A connection stopped:", repr(sender.exception()), file=sys.stderr)


if __name__ == "__main__":
    main()
