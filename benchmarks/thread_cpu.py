#!/usr/bin/env python3
"""Runs a load generator, then prints the CPU of its threads and of a local cluster's threads.

Usage: thread_cpu.py DATA_DIRECTORY COMMAND...

The figures are of the last 8 s of the load. Each line is one group of threads: their number,
their cores, the kernel's share, the busiest thread, and the cores for which they waited.
"""

import re
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

SAMPLE_INTERVAL_SECONDS = 2
WINDOW_INTERVAL_COUNT = 4
MIN_PRINTED_CORES = 0.05


class Usage(NamedTuple):
    run_nanos: int
    wait_nanos: int
    switch_count: int
    user_ticks: int
    kernel_ticks: int


class Sample(NamedTuple):
    nanos: int
    threads: dict[tuple[str, str], Usage]


def take_sample(roles: dict[int, str]) -> Sample:
    threads: dict[tuple[str, str], Usage] = {}
    for pid, role in roles.items():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            try:
                name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
                counters = (task / "schedstat").read_text().split() + rest.split()[11:13]
            except OSError:
                continue
            group = role + " " + re.sub(r"(-[abc])?[-#:]?\d+", "", name)
            threads[group, task.name] = Usage(*map(int, counters))
    return Sample(time.monotonic_ns(), threads)


def compute_usage(first: Sample, last: Sample) -> dict[str, list[Usage]]:
    groups: dict[str, list[Usage]] = defaultdict(list)
    for key, usage in last.threads.items():
        earlier = first.threads.get(key, Usage(0, 0, 0, 0, 0))
        groups[key[0]].append(Usage(*(a - b for a, b in zip(usage, earlier, strict=True))))
    return groups


def find_load_end(samples: list[Sample]) -> int:
    """Returns the index of the last sample before the interval in which the load ended."""
    router_nanos = [
        sum(
            usage.run_nanos
            for group, threads in compute_usage(samples[i], samples[i + 1]).items()
            if group == "router sql"
            for usage in threads
        )
        for i in range(len(samples) - 1)
    ]
    return max(i for i, nanos in enumerate(router_nanos) if nanos >= max(router_nanos) / 2)


def print_usage(first: Sample, last: Sample) -> None:
    nanos = last.nanos - first.nanos
    for group, threads in sorted(compute_usage(first, last).items()):
        total = Usage(*map(sum, zip(*threads, strict=True)))
        if total.run_nanos / nanos >= MIN_PRINTED_CORES:
            print(
                f"Threads {group} x{len(threads)}: {total.run_nanos / nanos:.2f}"
                f" sys {total.kernel_ticks / max(1, total.user_ticks + total.kernel_ticks):.0%}"
                f" max {max(usage.run_nanos for usage in threads) / nanos:.2f}"
                f" wait {total.wait_nanos / nanos:.2f}"
                f" {total.switch_count * 1e6 / nanos:.0f}k/s"
            )


def main() -> int:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    roles = {
        int(lock.read_text()): lock.parent.name.partition("-")[0]
        for lock in Path(sys.argv[1]).glob("*/lock")
    }
    samples: list[Sample] = []
    with subprocess.Popen(sys.argv[2:]) as generator:
        roles[generator.pid] = "bench"
        while generator.poll() is None:
            samples.append(take_sample(roles))
            time.sleep(SAMPLE_INTERVAL_SECONDS)
    if len(samples) > WINDOW_INTERVAL_COUNT:
        end = max(find_load_end(samples), WINDOW_INTERVAL_COUNT)
        print_usage(samples[end - WINDOW_INTERVAL_COUNT], samples[end])
    return generator.returncode


if __name__ == "__main__":
    sys.exit(main())
