#!/usr/bin/env python3
"""Adds the table archived_orders, with rows of 1 KB, to a database. It needs the mariadb client.

The table makes the data larger than memory, and gives exports their volume. An interrupted load can be repeated.
"""

import argparse
import json
import random
import subprocess
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

ORDERS_PER_BUYER = 250
DOCUMENT_LENGTH = 976
SCHEMA = f"""CREATE TABLE IF NOT EXISTS archived_orders (buyer_id BIGINT NOT NULL, order_id BIGINT NOT NULL,
  amount_cents BIGINT NOT NULL, document VARCHAR({DOCUMENT_LENGTH}) NOT NULL, PRIMARY KEY (buyer_id, order_id));"""


def start_client(options: argparse.Namespace, router_index: int) -> subprocess.Popen[str]:
    routers = json.loads(options.config.read_text())["routers"]
    router = routers[router_index % len(routers)]
    secrets_directory = options.config.parent / "secrets"
    password = (secrets_directory / "root.password").read_text().strip()
    command = ["mariadb", f"-h{router['host']}", f"-P{router['mysql_port']}", "-uroot", f"-p{password}"]
    command += ["--protocol=tcp", "--skip-print-query-on-error", options.database]
    if (secrets_directory / "ca.crt").exists():
        command += [f"--ssl-ca={secrets_directory / 'ca.crt'}"]
    return subprocess.Popen(command, stdin=subprocess.PIPE, text=True)


def format_insert(buyer_id: int) -> str:
    """Returns one buyer's orders, which are on one shard."""
    generator = random.Random(buyer_id)
    rows = (
        f"({buyer_id},{order_id},{generator.randrange(50_000)},'{generator.randbytes(DOCUMENT_LENGTH // 2).hex()}')"
        for order_id in range(ORDERS_PER_BUYER)
    )
    return f"INSERT IGNORE INTO archived_orders VALUES {','.join(rows)};\n"


def insert_orders(options: argparse.Namespace, connection_index: int) -> int:
    """Returns the exit status of the client."""
    with start_client(options, connection_index) as client:
        assert client.stdin
        client.stdin.write(SCHEMA)
        step = options.client_count * options.connection_count
        for buyer_id in range(connection_index, options.rows // ORDERS_PER_BUYER, step):
            client.stdin.write(format_insert(buyer_id))
    return client.returncode


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--database", required=True)
    parser.add_argument("--rows", type=int, required=True, help="over all client machines")
    parser.add_argument("--client-count", type=int, default=1)
    parser.add_argument("--client-index", type=int, default=0)
    parser.add_argument("--connection-count", type=int, default=24)
    options = parser.parse_args()
    first_index = options.client_index * options.connection_count
    indexes = range(first_index, first_index + options.connection_count)
    with ProcessPoolExecutor(options.connection_count) as pool:
        raise SystemExit(max(pool.map(insert_orders, [options] * len(indexes), indexes)))


if __name__ == "__main__":
    main()
