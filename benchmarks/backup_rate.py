#!/usr/bin/env python3
"""Measures a full backup of a local cluster, its restore into a new one, and imports of its export. Linux only."""

import argparse
import json
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from export_rate import CELLGATE, create_client_command, get_cpu_seconds, get_worker_cpu_seconds, load_orders, run_sql

CHECKSUM_QUERY = "SELECT COUNT(*), SUM(CRC32(CONCAT(order_id, amount, address))) FROM {}.orders"


@contextmanager
def run_cluster(data_directory: Path, shard_count: int, port: int) -> Iterator[argparse.Namespace]:
    locator = f"--data-dir={data_directory}"
    command = [CELLGATE, "cluster", "up", locator, f"--shards={shard_count}", f"--port={port}"]
    try:
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        yield argparse.Namespace(data_dir=data_directory, host="127.0.0.1", port=port)
    finally:
        subprocess.run([CELLGATE, "cluster", "down", locator], check=True, stdout=subprocess.DEVNULL)


def compute_checksum(cluster: argparse.Namespace, database: str = "app") -> str:
    return subprocess.check_output(create_client_command(cluster), input=CHECKSUM_QUERY.format(database), text=True)


def measure_command(cluster: argparse.Namespace, name: str, *arguments: str) -> None:
    locator = f"--data-dir={cluster.data_dir}"
    status = json.loads(subprocess.check_output([CELLGATE, "cluster", "status", "--json", locator]))
    pids = sorted({node["pid"] for node in status["nodes"]})
    node_start, command_start, start_time = get_cpu_seconds(pids), get_worker_cpu_seconds(), time.monotonic()
    output = subprocess.check_output([CELLGATE, name, locator, *arguments], text=True)
    seconds = time.monotonic() - start_time
    megabytes = float(re.findall(r"(?:Copied|Restored|Read) ([\d,.]+) MB ", output)[-1].replace(",", ""))
    print(
        f"{name}: {megabytes:.0f} MB in {seconds:.1f} s = {megabytes / seconds:.1f} MB/s;"
        f" CPU: {len(pids)} nodes {get_cpu_seconds(pids) - node_start:.1f} s,"
        f" command {get_worker_cpu_seconds() - command_start:.1f} s",
        flush=True,
    )


def measure_import(cluster: argparse.Namespace, directory: Path, file_format: str) -> None:
    """The rate counts the bytes of the input files."""
    database, files = f"from_{file_format}", directory / file_format
    command = [CELLGATE, "export", f"--data-dir={cluster.data_dir}", "--database=app", "--tables=orders"]
    subprocess.run([*command, f"--format={file_format}", f"--output={files}"], check=True, stdout=subprocess.DEVNULL)
    run_sql(cluster, f"CREATE DATABASE {database}; CREATE TABLE {database}.orders LIKE app.orders")
    print(file_format, end=" ")
    measure_command(cluster, "import", f"--database={database}", f"--from={files}", f"--work-dir={directory}")
    if compute_checksum(cluster, database) != compute_checksum(cluster):
        raise SystemExit("the checksum of the imported rows differs from the source's")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True, help="the source, which is filled if it is new")
    parser.add_argument("--rows", type=int, default=6_000_000)
    parser.add_argument("--source-shards", type=int, default=12)
    parser.add_argument("--target-shards", type=int, default=16)
    parser.add_argument("--port", type=int, default=15306)
    parser.add_argument("--import-format", action="append", default=[], choices=["csv", "parquet"])
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        is_new = not options.data_dir.exists()
        with run_cluster(options.data_dir, options.source_shards, options.port) as source:
            if is_new:
                load_orders(source, options.rows)
            expected_checksum = compute_checksum(source)
            measure_command(source, "backup", f"--output={directory / 'archive'}")
        with run_cluster(directory / "target", options.target_shards, options.port) as target:
            measure_command(target, "restore", f"--input={directory / 'archive'}")
            if compute_checksum(target) != expected_checksum:
                raise SystemExit("the checksum of the restored rows differs from the source's")
            for file_format in options.import_format:
                measure_import(target, directory, file_format)


if __name__ == "__main__":
    main()
