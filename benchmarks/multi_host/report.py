#!/usr/bin/env python3
"""Prints a run on several hosts as CSV, with one row per second.

Latencies are in ms, and are those of the worst site; `inf` means that over 1% were refused or failed.
Columns that start with `lost_` describe the lost site's clients, and the others the remaining sites' clients.
"""

import argparse
import csv
import itertools
import json
import math
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

READ_CLASSES = ("POINT_READ", "READ_TRANSACTION", "TOKEN_READ", "READ_AFTER_WRITE")
WRITE_CLASSES = ("SINGLE_SHARD_WRITE", "CROSS_SHARD_WRITE")
Rows = dict[int, Counter[str]]


def read_samples(monitor_file: Path) -> list[dict]:
    """Skips the line that a power loss has truncated."""
    return [json.loads(line) for line in monitor_file.open() if line.endswith("}}\n") and line.count('"time"') == 1]


def add_requests(rows: Rows, result_file: Path, lost_site: str) -> None:
    for entry in json.loads(result_file.read_text())["timeline"]:
        request_class, requests, row = entry["request_class"], entry["requests"], rows[entry["second"]]
        if request_class not in READ_CLASSES + WRITE_CLASSES:
            continue
        prefix = "lost_" if entry["site"] == lost_site else ""
        kind = "read" if request_class in READ_CLASSES else "write"
        row[f"{kind}s"] += requests["select_count" if kind == "read" else "success_count"]
        row[f"{prefix}{kind}_errors"] += requests["refused_count"] + requests["failed_count"]
        for percentile in ("p50", "p99") if request_class == "POINT_READ" else ("p99",):
            millis = requests["latency"][f"{percentile}_millis"]
            column = f"{prefix}{request_class.lower()}_{percentile}"
            row[column] = max(row[column], math.inf if millis is None else millis)


def add_cores(rows: Rows, monitor_file: Path, start_time: int) -> None:
    for first, last in itertools.pairwise(read_samples(monitor_file)):
        seconds = last["time"] - first["time"]
        row = rows[int(first["time"]) - start_time]
        for name in ("busy", "steal"):
            row[f"host_{name}_cores"] += (last["host"][f"{name}_seconds"] - first["host"][f"{name}_seconds"]) / seconds
        for pid in first["processes"].keys() & last["processes"].keys():
            process = last["processes"][pid]
            cpu_seconds = process["cpu_seconds"] - first["processes"][pid]["cpu_seconds"]
            row[f"{process['kind']}_cores"] += cpu_seconds / seconds


def add_echoes(rows: Rows, column: str, monitor_files: list[Path], start_time: int) -> None:
    micros_by_second: dict[int, list[int]] = defaultdict(list)
    for sample in itertools.chain.from_iterable(map(read_samples, monitor_files)):
        for second, micros in sample["echo_micros"].items():
            micros_by_second[int(second) - start_time] += micros
    for second, micros in micros_by_second.items():
        rows[second][column] = sorted(micros)[len(micros) * 99 // 100] / 1000


def add_export_rate(rows: Rows, export_log: Path, start_time: int) -> None:
    progress = [
        (float(unix_time), float(megabytes.replace(",", "")))
        for unix_time, megabytes in re.findall(r"^(\S+) .*?([\d,.]+) MB read", export_log.read_text(), re.MULTILINE)
    ]
    for (first_time, first_megabytes), (last_time, last_megabytes) in itertools.pairwise(progress):
        megabytes = last_megabytes - first_megabytes if last_megabytes >= first_megabytes else last_megabytes
        for second in range(int(first_time), int(last_time)):
            rows[second - start_time]["export_mb"] += megabytes / (int(last_time) - int(first_time))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--result", type=Path, required=True, help="the output of `cellgate bench merge`")
    parser.add_argument("--start-time", type=int, required=True, help="the Unix time at which the warmup ended")
    parser.add_argument("--lost-site", required=True)
    parser.add_argument("--clients", type=Path, nargs="+", required=True, help="monitor files of remaining sites")
    parser.add_argument("--routers", type=Path, nargs="+", required=True, help="monitor files of remaining sites")
    parser.add_argument("--other-hosts", type=Path, nargs="*", default=[], help="all other monitor files")
    parser.add_argument("--exports", type=Path, nargs="*", default=[], help="outputs of repeat_export.py")
    options = parser.parse_args()
    rows: Rows = defaultdict(Counter)
    add_requests(rows, options.result, options.lost_site)
    seconds = sorted(rows)
    add_echoes(rows, "echo_client_to_router_p99", options.clients, options.start_time)
    add_echoes(rows, "echo_router_to_node_p99", options.routers, options.start_time)
    for monitor_file in options.clients + options.routers + options.other_hosts:
        add_cores(rows, monitor_file, options.start_time)
    for export_log in options.exports:
        add_export_rate(rows, export_log, options.start_time)
    columns = sorted({column for second in seconds for column in rows[second]})
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["second", *columns])
    writer.writerows([second, *(round(rows[second][column], 1) for column in columns)] for second in seconds)


if __name__ == "__main__":
    main()
