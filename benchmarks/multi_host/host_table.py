#!/usr/bin/env python3
"""Prints where each host's time went in one interval of a run, from the files of monitor.py.

A host's line has its busy and stolen cores, its packets, its disk reads and the latency of its echoes.
Each group of threads has its cores, its busiest thread, and the cores for which it waited.
"""

import argparse
import itertools
from collections import Counter, defaultdict
from pathlib import Path

from report import read_samples

MIN_PRINTED_CORES = 0.05


def format_host(samples: list[dict]) -> str:
    first, last = samples[0], samples[-1]

    def compute_rate(name: str) -> float:
        return (last["host"].get(name, 0) - first["host"].get(name, 0)) / (last["time"] - first["time"])

    micros = sorted(itertools.chain.from_iterable(itertools.chain(*(s["echo_micros"].values() for s in samples))))
    echo = "".join(f", echo p{rank} {micros[len(micros) * rank // 100] / 1000:.1f} ms" for rank in (50, 99) if micros)
    return (
        f"busy {compute_rate('busy_seconds'):.2f}, stolen {compute_rate('steal_seconds'):.2f},"
        f" {compute_rate('sent_packets'):,.0f} packets/s, {compute_rate('disk_reads'):,.0f} disk reads/s{echo}"
    )


def format_threads(first: dict, last: dict, seconds: float) -> str:
    """`first` and `last` describe one process."""
    cores_by_group: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for thread_id, (name, run_seconds, wait_seconds) in last["threads"].items():
        _, earlier_run_seconds, earlier_wait_seconds = first["threads"].get(thread_id, (name, 0, 0))
        cores_by_group[name].append(
            ((run_seconds - earlier_run_seconds) / seconds, (wait_seconds - earlier_wait_seconds) / seconds)
        )
    parts = []
    for name, threads in sorted(cores_by_group.items()):
        running, waiting = zip(*threads, strict=True)
        if sum(running) >= MIN_PRINTED_CORES:
            parts.append(f"{name} {sum(running):.2f} (max {max(running):.2f}, wait {sum(waiting):.2f})")
    return "; ".join(parts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--start-time", type=int, required=True, help="the Unix time at which the interval starts")
    parser.add_argument("--seconds", type=int, required=True, help="its length, at least 10")
    parser.add_argument("monitor_files", type=Path, nargs="+", help="each in a directory with its host's name")
    options = parser.parse_args()
    cores_by_kind: dict[str, float] = Counter()
    for monitor_file in options.monitor_files:
        samples = [s for s in read_samples(monitor_file) if 0 <= s["time"] - options.start_time <= options.seconds + 1]
        with_threads = [s for s in samples if any(process["threads"] for process in s["processes"].values())]
        if len(with_threads) < 2:
            print(f"{monitor_file.parent.name}: no process ran for two samples of the interval")
            continue
        print(f"{monitor_file.parent.name}: {format_host(samples)}")
        first, last = with_threads[0], with_threads[-1]
        seconds = last["time"] - first["time"]
        for pid in sorted(first["processes"].keys() & last["processes"].keys()):
            before, after = first["processes"][pid], last["processes"][pid]
            cores = (after["cpu_seconds"] - before["cpu_seconds"]) / seconds
            cores_by_kind[after["kind"]] += cores
            print(f"  {after['kind']} {cores:.2f}: {format_threads(before, after, seconds)}")
    print("Cores:", ", ".join(f"{kind} {cores:.1f}" for kind, cores in sorted(cores_by_kind.items())))


if __name__ == "__main__":
    main()
