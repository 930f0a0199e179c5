#!/usr/bin/env python3
"""Measures how fast an emptied node of a new local cluster copies its replicas under the mix.

Linux only. It needs the mariadb client, and about seven times --gigabytes of disk space.
The variable CELLGATE selects another build. See journal/copying-replicas.md.
"""

import argparse
import base64
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
import urllib.request
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise
from pathlib import Path

CELLGATE = os.environ.get("CELLGATE", str(Path(__file__).resolve().parents[1] / "bin" / "cellgate"))
PASSWORD = "rebuild-rate"
ROW_BYTES = 1000
BATCH_ROW_COUNT = 200
TASK_ROW_COUNT = 20_000
LOADER_COUNT = 16
POLL_SECONDS = 0.1
TIMEOUT_SECONDS = 3600
CHECKSUM_QUERY = "SELECT COUNT(*), SUM(LENGTH(REPLACE(v, 'A', ''))) FROM ballast"
# Recent versions reach an engine after 7 s, and it flushes every 60 s.
FLUSH_SECONDS = 70


def run_cluster_command(options: argparse.Namespace, *arguments: str) -> str:
    command = [CELLGATE, "cluster", *arguments, f"--data-dir={options.data_dir}"]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def run_sql(port: int, sql: str) -> str:
    command = ["mariadb", "-h127.0.0.1", f"-P{port}", "-uroot", f"-p{PASSWORD}", "-N", "app"]
    return subprocess.run(command, input=sql, stdout=subprocess.PIPE, text=True, check=True).stdout


def insert_rows(port: int, first_id: int) -> int:
    """Inserts incompressible rows, and returns their part of the sum in CHECKSUM_QUERY."""
    generator = random.Random(first_id)
    values = [
        base64.b64encode(generator.randbytes(ROW_BYTES * 3 // 4)) for _ in range(TASK_ROW_COUNT)
    ]
    rows = [
        f"({row_id // BATCH_ROW_COUNT}, {row_id}, '{value.decode()}')"
        for row_id, value in enumerate(values, first_id)
    ]
    statements = [
        "INSERT INTO ballast VALUES " + ",".join(rows[start:start + BATCH_ROW_COUNT])
        for start in range(0, TASK_ROW_COUNT, BATCH_ROW_COUNT)
    ]
    run_sql(port, ";\n".join(statements))
    return sum(len(value.replace(b"A", b"")) for value in values)


def load_rows(options: argparse.Namespace) -> list[str]:
    """Returns the expected result of CHECKSUM_QUERY."""
    run_sql(
        options.port,
        f"CREATE TABLE ballast (batch BIGINT, id BIGINT, v VARBINARY({ROW_BYTES}),"
        " PRIMARY KEY (batch, id))",
    )
    first_ids = range(0, int(options.gigabytes * 1e9 / ROW_BYTES), TASK_ROW_COUNT)
    with ProcessPoolExecutor(LOADER_COUNT) as pool:
        checksum = sum(pool.map(insert_rows, [options.port] * len(first_ids), first_ids))
    return [str(len(first_ids) * TASK_ROW_COUNT), str(checksum)]


def read_metric(page: str, name: str) -> list[float]:
    return [float(value) for value in re.findall(rf"^cellgate_{name}\b\S* (\S+)$", page, re.M)]


def fetch_metrics(port: int) -> str:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as reply:
        return str(reply.read().decode())


def count_congested_intervals(ports: list[int]) -> float:
    name = "node_congested_intervals_total"
    return sum(sum(read_metric(fetch_metrics(port), name)) for port in ports)


def evict_page_cache(directory: Path) -> None:
    for table in directory.glob("node-*/state/**/generation-*/*.sst"):
        try:
            with table.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:
            continue  # A compaction has deleted it.


def measure_rebuild(options: argparse.Namespace, node_id: str) -> str:
    """Times a rebuild from the moment that the node listens until all its replicas serve."""
    nodes = json.loads(run_cluster_command(options, "status", "--json"))["nodes"]
    node = next(node for node in nodes if node["id"] == node_id)
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(options.data_dir / node_id)
    evict_page_cache(options.data_dir)
    command = [CELLGATE, "cluster", "start", f"--data-dir={options.data_dir}"]
    start_time = None
    peer_ports = [peer["http_port"] for peer in nodes if peer is not node]
    earlier_congested_count = 0.0
    received_bytes = [0.0]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL):
        for _ in range(int(TIMEOUT_SECONDS / POLL_SECONDS)):
            time.sleep(POLL_SECONDS)
            try:
                page = fetch_metrics(node["http_port"])
            except OSError:
                continue
            if start_time is None:
                start_time = time.monotonic()
                earlier_congested_count = count_congested_intervals(peer_ports)
            if time.monotonic() - start_time >= len(received_bytes):
                name = "replication_snapshot_received_bytes_total"
                received_bytes.append(sum(read_metric(page, name)))
            serving_flags = read_metric(page, "node_replica_serving")
            if serving_flags and all(serving_flags):
                break
        else:
            raise SystemExit(f"{node_id} does not serve after {TIMEOUT_SECONDS} s")
        seconds = time.monotonic() - start_time
    congested_count = (
        count_congested_intervals([node["http_port"], *peer_ports]) - earlier_congested_count
    )
    rates = " ".join(f"{(end - start) / 1e6:.0f}" for start, end in pairwise(received_bytes))
    tables = (options.data_dir / node_id).glob("state/**/generation-*/*.sst")
    megabytes = sum(table.stat().st_size for table in tables) / 1e6
    copy_count = sum(read_metric(page, "replication_snapshots_installed_total"))
    return (
        f"{node_id}: {len(serving_flags)} replicas, {copy_count:.0f} copies, {megabytes:,.0f} MB"
        f" of tables in {seconds:.1f} s: {megabytes / seconds:.0f} MB/s\n"
        f"  congested intervals: {congested_count:.0f}; MB by second: {rates}"
    )


def run_mix(options: argparse.Namespace, node_id: str | None) -> None:
    """Runs `cellgate bench`, which checks every answer, and rebuilds node_id after its warmup."""
    command = [CELLGATE, "bench", f"--data-dir={options.data_dir}", "--skip-load"]
    command += [f"--read-rate={options.read_rate}", f"--warmup={options.warmup_seconds}s"]
    command += [f"--duration={options.duration_seconds}s"]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as bench:
        time.sleep(options.warmup_seconds - 3)
        print(measure_rebuild(options, node_id) if node_id else "No rebuild:", flush=True)
        report = bench.communicate()[0]
    for line in report.splitlines():
        if bench.returncode or re.match("point|single|Wrong", line):
            print(" ", " ".join(line.split()), flush=True)
    if bench.returncode:
        raise SystemExit(f"cellgate bench exited with {bench.returncode}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True, help="created, and then deleted")
    parser.add_argument("--port", type=int, default=15306)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--gigabytes", type=float, default=4, help="of all shards together")
    parser.add_argument(
        "--nodes",
        default="node-b-1,node-c-0",
        help="rebuilt in turn. With one shard, site c has one replica, so it copies across sites",
    )
    parser.add_argument("--read-rate", type=int, default=5000)
    parser.add_argument("--warmup-seconds", type=int, default=10)
    parser.add_argument("--duration-seconds", type=int, default=15)
    options = parser.parse_args()
    options.data_dir.mkdir()
    try:
        arguments = [f"--shards={options.shards}", f"--port={options.port}"]
        run_cluster_command(options, "up", *arguments, f"--password={PASSWORD}")
        expected = load_rows(options)
        flush_time = time.monotonic() + FLUSH_SECONDS
        command = [CELLGATE, "bench", f"--data-dir={options.data_dir}", "--load-only"]
        subprocess.run(command, capture_output=True, check=True)
        mix_seconds = options.warmup_seconds + options.duration_seconds
        time.sleep(max(0, flush_time - mix_seconds - time.monotonic()))
        run_mix(options, None)
        for node_id in options.nodes.split(","):
            run_mix(options, node_id)
        # The router of site c reads the replicas of its site.
        actual = run_sql(options.port + 2, CHECKSUM_QUERY).split()
        if actual != expected:
            raise SystemExit(f"row count and checksum are {actual} instead of {expected}")
        print("Site c has the expected row count and checksum.")
    finally:
        run_cluster_command(options, "down")
        shutil.rmtree(options.data_dir)


if __name__ == "__main__":
    main()
