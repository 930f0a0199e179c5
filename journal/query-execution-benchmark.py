#!/usr/bin/env python3
"""Times the statements of query-execution.md on cellgate and MariaDB, and compares their rows.

Both servers must be running on loopback. The script replaces their database `timing`.
"""

import argparse
import hashlib
import json
import os
import random
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

ORDERS_PER_BUYER = 10
ORDERS_PER_SELLER = 1000
ROWS_PER_INSERT = 2000
RUN_COUNT = 3
IDLE_SECONDS = 3

SCHEMA = """
DROP DATABASE IF EXISTS timing; CREATE DATABASE timing; USE timing;
CREATE TABLE buyers (id BIGINT PRIMARY KEY, name VARCHAR(40), country CHAR(2));
CREATE TABLE orders (buyer_id BIGINT, id INT, seller_id INT NOT NULL, status VARCHAR(10),
  total DECIMAL(10,2), created DATETIME, note VARCHAR(100),
  PRIMARY KEY (buyer_id, id), KEY by_seller (seller_id, created));
CREATE TABLE documents (id INT PRIMARY KEY, title VARCHAR(20), body TEXT);
"""


@dataclass
class Server:
    port: int
    password: str
    process_ids: list[int]
    idle_cpu_rate: float = 0.0

    def read_cpu_seconds(self) -> float:
        ticks = 0
        for process_id in self.process_ids:
            fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
            ticks += int(fields[11]) + int(fields[12])
        return ticks / os.sysconf("SC_CLK_TCK")

    def measure_idle_cpu(self) -> None:
        start_cpu = self.read_cpu_seconds()
        time.sleep(IDLE_SECONDS)
        self.idle_cpu_rate = (self.read_cpu_seconds() - start_cpu) / IDLE_SECONDS

    def run_script(self, script: str) -> tuple[float, float, str]:
        """Returns wall seconds, server CPU seconds above idle and a digest of the rows in any order."""
        command = ["mariadb", "--no-defaults", "-h127.0.0.1", f"-P{self.port}", "-uroot", "-NBqr"]
        start_cpu, start = self.read_cpu_seconds(), time.monotonic()
        output = subprocess.run(
            command,
            input=script.encode(),
            stdout=subprocess.PIPE,
            check=True,
            env={**os.environ, "MYSQL_PWD": self.password},
        ).stdout
        wall = time.monotonic() - start
        cpu = self.read_cpu_seconds() - start_cpu - wall * self.idle_cpu_rate
        return wall, cpu, hashlib.sha256(b"\n".join(sorted(output.split(b"\n")))).hexdigest()


def create_load_script(order_count: int, generator: random.Random) -> str:
    def insert_rows(table: str, rows: list[str], batch_size: int) -> str:
        return "".join(
            f"INSERT INTO {table} VALUES {','.join(rows[start:start + batch_size])};\n"
            for start in range(0, len(rows), batch_size)
        )

    buyer_count = order_count // ORDERS_PER_BUYER
    buyers = [f"({id},'buyer {id}','{generator.choice(['DE', 'FR', 'US'])}')" for id in range(buyer_count)]
    orders = [
        f"({index // ORDERS_PER_BUYER},{index % ORDERS_PER_BUYER},"
        f"{generator.randrange(order_count // ORDERS_PER_SELLER)},"
        f"'{generator.choice(['new', 'paid', 'done'])}',{generator.randrange(100_000) / 100},"
        f"'{time.strftime('%F %T', time.gmtime(1_900_000_000 + index))}','{generator.randbytes(30).hex()}')"
        for index in range(order_count)
    ]
    documents = [f"({id},'title {id}','{generator.randbytes(8192).hex()}')" for id in range(order_count // 100)]
    return (
        SCHEMA
        + insert_rows("buyers", buyers, ROWS_PER_INSERT)
        + insert_rows("orders", orders, ROWS_PER_INSERT)
        + insert_rows("documents", documents, 50)
    )


def create_queries(order_count: int, generator: random.Random) -> dict[str, list[str]]:
    def repeat(count: int, template: str) -> list[str]:
        def choose_buyer() -> int:
            return generator.randrange(order_count // ORDERS_PER_BUYER)

        return [
            template.format(
                buyer=choose_buyer(),
                buyers=",".join(str(choose_buyer()) for _ in range(200)),
                seller=generator.randrange(order_count // ORDERS_PER_SELLER),
                document=generator.randrange(order_count // 100),
            )
            for _ in range(count)
        ]

    scans = max(1, 500_000 // order_count)
    join = "FROM buyers b JOIN orders o ON o.buyer_id = b.id"
    return {
        "point read": repeat(2000, "SELECT * FROM buyers WHERE id = {buyer}"),
        "200 keys": repeat(200, "SELECT * FROM buyers WHERE id IN ({buyers})"),
        "prefix, 10 rows": repeat(1000, "SELECT * FROM orders WHERE buyer_id = {buyer}"),
        "index range, 1000 rows": repeat(100, "SELECT * FROM orders WHERE seller_id = {seller}"),
        "covering range": repeat(200, "SELECT buyer_id, created FROM orders WHERE seller_id = {seller}"),
        "scatter, LIMIT 20": repeat(
            500, "SELECT * FROM orders WHERE seller_id = {seller} ORDER BY created DESC LIMIT 20"
        ),
        "join, one buyer": repeat(1000, f"SELECT b.name, o.total {join} WHERE b.id = {{buyer}}"),
        "join, all rows": repeat(scans, f"SELECT b.country, SUM(o.total) {join} GROUP BY b.country"),
        "COUNT(*)": repeat(scans, "SELECT COUNT(*) FROM orders"),
        "filter": repeat(scans, "SELECT id FROM orders WHERE total > 999.9 AND status = 'paid'"),
        "3 groups": repeat(scans, "SELECT status, COUNT(*), SUM(total) FROM orders GROUP BY status"),
        "group per buyer": repeat(scans, "SELECT buyer_id, MAX(total) FROM orders GROUP BY buyer_id"),
        "top 10": repeat(scans, "SELECT * FROM orders ORDER BY total DESC, created LIMIT 10"),
        "sort all": repeat(scans, "SELECT total, created FROM orders ORDER BY total, created"),
        "all rows": repeat(scans, "SELECT * FROM orders"),
        "all rows in key order": repeat(scans, "SELECT * FROM orders ORDER BY buyer_id, id"),
        "wide row": repeat(1000, "SELECT * FROM documents WHERE id = {document}"),
        "all wide rows": repeat(scans, "SELECT * FROM documents"),
    }


def format_runs(runs: list[tuple[float, float, str]], statement_count: int) -> str:
    walls = sorted(round(1000 * run[0] / statement_count, 2) for run in runs)
    cpus = sorted(round(1000 * run[1] / statement_count, 2) for run in runs)
    return f"{walls[len(walls) // 2]:.5g} ({walls[-1]:.5g}) | {cpus[len(cpus) // 2]:.5g}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--status", type=Path, required=True, help="output of cluster status --json")
    parser.add_argument("--password", required=True, help="of cellgate's root")
    parser.add_argument("--mariadb-port", type=int, required=True)
    parser.add_argument("--mariadb-pid", type=int, required=True)
    parser.add_argument("--orders", type=int, default=100_000)
    parser.add_argument("--skip-load", action="store_true")
    parser.add_argument("--only", action="append", help="the name of a query to run")
    options = parser.parse_args()
    status = json.loads(options.status.read_text())
    process_ids = [process["pid"] for process in status["routers"] + status["nodes"]]
    servers = [
        Server(status["routers"][0]["port"], options.password, process_ids),
        Server(options.mariadb_port, "", [options.mariadb_pid]),
    ]
    servers[0].measure_idle_cpu()
    print(f"idle cellgate: {servers[0].idle_cpu_rate:.2f} cores")
    print("| ms per statement | cellgate median (worst) | CPU | MariaDB median (worst) | CPU |")
    if not options.skip_load:
        script = create_load_script(options.orders, random.Random(1))
        print("| load |", " | ".join(format_runs([server.run_script(script)], 1) for server in servers), "|")
    for name, statements in create_queries(options.orders, random.Random(2)).items():
        if options.only and name not in options.only:
            continue
        script = "USE timing;\n" + ";\n".join(statements)
        rounds = [[server.run_script(script) for server in servers] for _ in range(1 + RUN_COUNT)]
        if len({run[2] for runs in rounds for run in runs}) != 1:
            raise SystemExit(f"{name}: the servers returned different rows")
        columns = (format_runs(list(runs), len(statements)) for runs in zip(*rounds[1:]))
        print(f"| {name} |", " | ".join(columns), "|", flush=True)


if __name__ == "__main__":
    main()
