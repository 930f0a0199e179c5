#!/usr/bin/env python3
"""Measures named cuts, incremental exports and their effect on the mix. See docs/export.md."""

import argparse
import csv
import json
import re
import shutil
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import export_rate

WORKER_COUNT = 8
HISTORY_SECONDS = 10
WARMUP_SECONDS = 15
WRITES_PER_DAY = 25_000 * 86_400


class Cost(NamedTuple):
    seconds: float
    cpu_seconds: float
    megabytes: float


def create_command(options: argparse.Namespace, *arguments: object) -> list[str]:
    cluster = f"--config={options.config}" if options.config else f"--data-dir={options.data_dir}"
    return [export_rate.CELLGATE, *map(str, arguments), cluster]


def run_cellgate(options: argparse.Namespace, *arguments: object) -> str:
    return subprocess.check_output(create_command(options, *arguments), text=True)


def read_status(options: argparse.Namespace) -> dict:
    return json.loads(run_cellgate(options, "cluster", "status", "--json"))


def get_node_cpu_seconds(options: argparse.Namespace) -> float:
    return sum(node["process"]["cpu_nanos"] for node in read_status(options)["nodes"]) / 1e9


def create_cut(options: argparse.Namespace, name: str) -> str:
    start_time = time.monotonic()
    output = run_cellgate(options, "cuts", "create", f"{name}-{options.run_id}", "--lease=3h")
    print(f"{output.strip()} The command took {time.monotonic() - start_time:.2f} s.", flush=True)
    return f"{name}-{options.run_id}"


def create_export_arguments(output_directory: Path, *arguments: str) -> list[str]:
    return ["export", "--database=app", "--tables=orders", f"--output={output_directory}", *arguments]


def measure_export(options: argparse.Namespace, label: str, *arguments: str) -> Cost:
    """CPU is that of the export process, plus that of the nodes above their idle rate."""
    node_start, period_start = get_node_cpu_seconds(options), time.monotonic()
    with tempfile.TemporaryDirectory(dir=options.output) as directory:
        worker_start, start_time = export_rate.get_worker_cpu_seconds(), time.monotonic()
        output = run_cellgate(
            options, *create_export_arguments(Path(directory), "--rate=unlimited", *arguments)
        )
        seconds = time.monotonic() - start_time
        worker_cpu = export_rate.get_worker_cpu_seconds() - worker_start
    node_cpu = get_node_cpu_seconds(options) - node_start
    node_cpu -= options.idle_cores * (time.monotonic() - period_start)
    summary = re.findall(r"([\d,]+) rows, ([\d,.]+) MB read", output)[-1]
    cost = Cost(seconds, worker_cpu + node_cpu, float(summary[1].replace(",", "")))
    print(
        f"{label}: {summary[0]} rows, {cost.megabytes:.1f} MB read in {seconds:.1f} s; CPU: nodes"
        f" {node_cpu:.1f} s, worker {worker_cpu:.1f} s ="
        f" {cost.megabytes / cost.cpu_seconds:.0f} MB/s per core",
        flush=True,
    )
    return cost


def read_rows(options: argparse.Namespace, *arguments: str) -> Iterator[list[str]]:
    with tempfile.TemporaryDirectory(dir=options.output) as name:
        format_options = ["--format=raw-csv", "--rate=unlimited"]
        run_cellgate(options, *create_export_arguments(Path(name), *format_options, *arguments))
        for path in Path(name).glob("orders/*.csv"):
            with path.open(newline="") as file:
                rows = csv.reader(file)
                next(rows)
                yield from rows


def compute_checksum(rows: Iterable[list[str]]) -> int:
    return sum((1 << 64) + zlib.crc32("\t".join(row).encode()) for row in rows)


def read_shards(options: argparse.Namespace, cut: str, shards: range) -> int:
    sql = (
        f"SET read_cut = '{cut}', read_shards = '{shards[0]}-{shards[-1]}';"
        " SELECT * FROM app.orders"
    )
    command = [*export_rate.create_client_command(options), "--quick", "-BNe", sql]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as client:
        lines = client.stdout or []
        return compute_checksum(line[:-1].replace("NULL", "").split("\t") for line in lines)


def check_answers(options: argparse.Namespace, older: str, newer: str) -> None:
    expected = compute_checksum(read_rows(options, f"--cut={newer}"))
    changes = list(read_rows(options, f"--cut={newer}", f"--since={older}"))
    changed_keys = {(row[0], row[1]) for row in changes}
    old_rows = read_rows(options, f"--cut={older}")
    applied = compute_checksum(row for row in old_rows if (row[0], row[1]) not in changed_keys)
    applied += compute_checksum(row[:-1] for row in changes if row[-1] != "delete")
    shard_count = 1 + max(replica["shard"] for replica in read_status(options)["replicas"])
    step = -(-shard_count // WORKER_COUNT)
    parts = [range(shard_count)[first:first + step] for first in range(0, shard_count, step)]
    with ThreadPoolExecutor(WORKER_COUNT) as pool:
        queried = sum(pool.map(lambda shards: read_shards(options, newer, shards), parts))
    if applied != expected or queried != expected:
        sys.exit(f"WRONG: checksums are {expected} exported, {applied} applied, {queried} by SQL")
    print(f"The applied changes and {len(parts)} SQL workers equal the full export.", flush=True)


def measure_increments(options: argparse.Namespace) -> None:
    older = create_cut(options, "older")
    for first in range(0, options.rows, 100_000):
        buyer_ids = f"buyer_id BETWEEN {10**7 + first // 5} AND {10**7 + first // 5 + 19_999}"
        export_rate.run_sql(
            options,
            f"UPDATE app.orders SET amount = amount + 1 WHERE {buyer_ids} AND order_id % 100 = 7",
        )
    newer = create_cut(options, "newer")
    time.sleep(HISTORY_SECONDS)
    node_start, start_time = get_node_cpu_seconds(options), time.monotonic()
    time.sleep(HISTORY_SECONDS)
    idle_cpu = get_node_cpu_seconds(options) - node_start
    options.idle_cores = idle_cpu / (time.monotonic() - start_time)
    for _ in range(options.runs):
        full = measure_export(options, "Full", f"--cut={newer}")
        changes = measure_export(options, "1% changed", f"--cut={newer}", f"--since={older}")
        fixed = measure_export(options, "One buyer", f"--cut={newer}", f"--where=buyer_id={10**7}")
        net_ratio = (changes.cpu_seconds - fixed.cpu_seconds) / (full.cpu_seconds - fixed.cpu_seconds)
        print(
            f"Incremental / full: CPU {changes.cpu_seconds / full.cpu_seconds:.2f},"
            f" time {changes.seconds / full.seconds:.2f},"
            f" CPU above that of exporting one buyer {net_ratio:.2f}"
        )
    check_answers(options, older, newer)
    for name in (older, newer):
        run_cellgate(options, "cuts", "release", name)


def run_mix(options: argparse.Namespace, with_export: bool) -> None:
    """With an export, it creates a cut during the mix, and exports it again and again."""
    arguments = [f"--buyers={options.buyers}", f"--read-rate={options.read_rate}", "--skip-load"]
    arguments += [f"--duration={options.seconds}s", f"--warmup={WARMUP_SECONDS}s"]
    command = create_command(options, "bench", *arguments)
    with tempfile.TemporaryFile("w+") as report, subprocess.Popen(command, stdout=report) as bench:
        if with_export:
            time.sleep(WARMUP_SECONDS)
            name, start_time = create_cut(options, "mix"), time.monotonic()
            while bench.poll() is None:
                with tempfile.TemporaryDirectory(dir=options.output) as directory:
                    run_cellgate(options, *create_export_arguments(Path(directory), f"--cut={name}"))
            listed = run_cellgate(options, "cuts", "list")
            write_count = options.read_rate / 16 * min(options.seconds, time.monotonic() - start_time)
            megabytes = float(re.findall(rf"([\d.]+) MB +{name}", listed)[0])
            print(
                f"After {write_count:.0f} writes the cut retains at most {megabytes} MB on a replica."
                f" A day at 25,000/s is {WRITES_PER_DAY / write_count:.0f} times as many writes."
            )
            run_cellgate(options, "cuts", "release", name)
        status = bench.wait()
        report.seek(0)
        text = report.read()
    if status != 0:
        sys.exit(f"bench exited with status {status}:\n{text}")
    for line in text.splitlines():
        if line.startswith(("class", "point read")):
            print(f"{'With' if with_export else 'No':>4} export: {line}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    cluster = parser.add_mutually_exclusive_group(required=True)
    cluster.add_argument("--data-dir", type=Path)
    cluster.add_argument("--config", type=Path, help="its directory has secrets/root.password")
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=15306)
    parser.add_argument("--output", type=Path, required=True, help="for temporary exports")
    parser.add_argument("--rows", type=int, default=16_000_000, help="the size of app.orders")
    parser.add_argument("--skip-load", action="store_true")
    parser.add_argument("--buyers", type=int, default=1_000_000)
    parser.add_argument("--read-rate", type=int, default=40_000, help="0 skips the mix")
    parser.add_argument("--seconds", type=int, default=45, help="of each run of the mix")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    options.data_dir = options.data_dir or options.config.parent
    options.run_id = int(time.time())
    if shutil.which("mariadb") is None:
        sys.exit("the mariadb client is not on PATH")
    options.output.mkdir(parents=True, exist_ok=True)
    if not options.skip_load:
        export_rate.load_orders(options, options.rows)
        if options.read_rate:
            run_cellgate(options, "bench", f"--buyers={options.buyers}", "--load-only")
        time.sleep(HISTORY_SECONDS)
    measure_increments(options)
    for _ in range(options.runs if options.read_rate else 0):
        run_mix(options, with_export=False)
        run_mix(options, with_export=True)


if __name__ == "__main__":
    main()
