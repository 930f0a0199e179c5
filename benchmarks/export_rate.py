#!/usr/bin/env python3
"""Measures unthrottled exports of a local cluster. Linux only. See journal/earlier-figures.md."""

import argparse
import json
import random
import re
import resource
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

CELLGATE = str(Path(__file__).resolve().parent.parent / "bin" / "cellgate")
BATCH_ROW_COUNT = 1000
LOADER_COUNT = 8
IDLE_SECONDS = 5
SCHEMA = """CREATE TABLE app.orders (
  buyer_id BIGINT NOT NULL, order_id BIGINT NOT NULL, seller_id BIGINT NOT NULL,
  amount DECIMAL(12,2) NOT NULL, currency CHAR(3) NOT NULL,
  status ENUM('placed','paid','shipped','refunded') NOT NULL,
  created_at DATETIME(6) NOT NULL, shipped_at DATETIME, payment_reference CHAR(32) NOT NULL,
  address VARCHAR(200) NOT NULL, PRIMARY KEY (buyer_id, order_id))"""


class Progress(NamedTuple):
    megabytes: float
    cpu_seconds: float


def create_client_command(options: argparse.Namespace) -> list[str]:
    password = (options.data_dir / "secrets" / "root.password").read_text().strip()
    return ["mariadb", f"-h{options.host}", f"-P{options.port}", "-uroot", f"-p{password}"]


def run_sql(options: argparse.Namespace, sql: str) -> None:
    subprocess.run(create_client_command(options), input=sql, text=True, check=True)


def insert_orders(options: argparse.Namespace, first_order_id: int, row_count: int) -> None:
    generator = random.Random(first_order_id)
    words = [random.Random(seed).randbytes(4).hex() for seed in range(2000)]

    def format_time() -> str:
        return time.strftime("%F %T", time.gmtime(generator.randrange(16 * 10**8, 18 * 10**8)))

    def format_row(order_id: int) -> str:
        shipped_at = f"'{format_time()}'" if generator.random() < 0.7 else "NULL"
        return (
            f"({10**7 + order_id // 5}, {10**9 + order_id}, {generator.randrange(60_000)},"
            f" {generator.randrange(50_000) / 100}, '{generator.choice(['EUR', 'USD', 'GBP'])}',"
            f" '{generator.choice(['placed', 'paid', 'shipped', 'refunded'])}',"
            f" '{format_time()}.{generator.randrange(10**6):06}', {shipped_at},"
            f" '{generator.randbytes(16).hex()}', '{' '.join(generator.choices(words, k=8))}')"
        )

    last_order_id = min(first_order_id + 100 * BATCH_ROW_COUNT, row_count)
    statements = [
        "INSERT INTO app.orders VALUES "
        + ",".join(map(format_row, range(start, min(start + BATCH_ROW_COUNT, last_order_id))))
        for start in range(first_order_id, last_order_id, BATCH_ROW_COUNT)
    ]
    run_sql(options, ";\n".join(statements))


def load_orders(options: argparse.Namespace, row_count: int) -> None:
    run_sql(options, SCHEMA)
    starts = range(0, row_count, 100 * BATCH_ROW_COUNT)
    with ProcessPoolExecutor(LOADER_COUNT) as pool:
        list(pool.map(insert_orders, [options] * len(starts), starts, [row_count] * len(starts)))


def get_cpu_seconds(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids]
    return sum(int(process[11]) + int(process[12]) for process in fields) / 100


def get_worker_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def run_worker(command: list[str]) -> list[Progress]:
    """Returns the worker's progress at each of its reports, which are 5 s apart and at its end."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as worker:
        return [
            Progress(float(match[1].replace(",", "")), get_cpu_seconds([worker.pid]))
            for line in worker.stdout or []
            if (match := re.search(r"([\d,.]+) MB read", line))
        ]


def measure_export(options: argparse.Namespace, pids: list[int]) -> None:
    idle_start = get_cpu_seconds(pids)
    time.sleep(IDLE_SECONDS)
    node_start = get_cpu_seconds(pids)
    idle_cores = (node_start - idle_start) / IDLE_SECONDS
    output_directory = Path(tempfile.mkdtemp(dir=options.data_dir.parent))
    worker_start, start_time = get_worker_cpu_seconds(), time.monotonic()
    command = [CELLGATE, "export", f"--data-dir={options.data_dir}", f"--output={output_directory}"]
    command += [f"--database={options.database}", f"--tables={options.tables}"]
    command += [f"--format={options.format}", "--rate=unlimited"]
    command += [f"--worker-count={options.worker_count}"]
    commands = [
        (["taskset", "-c", str(index)] if options.one_core_each else [])
        + [*command, f"--worker-index={index}"]
        for index in range(options.worker_count)
    ]
    with ThreadPoolExecutor(options.worker_count) as pool:
        reports = list(pool.map(run_worker, commands))
    seconds = time.monotonic() - start_time
    worker_cpu = get_worker_cpu_seconds() - worker_start
    node_cpu = get_cpu_seconds(pids) - node_start - idle_cores * seconds
    manifest = json.loads((output_directory / "manifest.json").read_text())
    shutil.rmtree(output_directory)
    megabytes = sum(progress[-1].megabytes for progress in reports)
    warm_megabytes = megabytes - sum(progress[0].megabytes for progress in reports)
    warm_worker_cpu = sum(progress[-1].cpu_seconds - progress[0].cpu_seconds for progress in reports)
    warm_cpu = warm_worker_cpu + node_cpu * warm_megabytes / megabytes
    file_bytes = sum(file["byte_count"] for table in manifest["tables"] for file in table["files"])
    print(
        f"{megabytes:.0f} MB to {file_bytes / 1e6:.0f} MB in {seconds:.1f} s ="
        f" {megabytes / seconds:.0f} MB/s; CPU: nodes {node_cpu:.1f} s, workers {worker_cpu:.1f} s ="
        f" {megabytes / (node_cpu + worker_cpu):.0f} MB/s per core"
        + (f", {warm_megabytes / warm_cpu:.0f} after the first 5 s" if warm_megabytes else ""),
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=15306)
    parser.add_argument("--load-rows", type=int, default=0, help="first create and fill app.orders")
    parser.add_argument("--database", default="app")
    parser.add_argument("--tables", default="orders")
    parser.add_argument("--format", default="parquet")
    parser.add_argument("--worker-count", type=int, default=1)
    parser.add_argument("--one-core-each", action="store_true", help="pin each worker to a core")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    if options.load_rows:
        load_orders(options, options.load_rows)
    status_command = [CELLGATE, "cluster", "status", "--json", f"--data-dir={options.data_dir}"]
    pids = [node["pid"] for node in json.loads(subprocess.check_output(status_command))["nodes"]]
    for _ in range(options.runs):
        measure_export(options, pids)


if __name__ == "__main__":
    main()
