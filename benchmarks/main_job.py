#!/usr/bin/env python3
"""Runs the mix and an export through a site kill on a new local cluster, and prints where the time goes.

Run it in the root of the checkout to measure. For the surviving sites' threads, it prints how many on average
computed, ran in the kernel (mostly sending and receiving), waited for a core, and waited for the disk.
"""

import argparse
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from thread_cpu import Sample, compute_usage, take_sample

CELLGATE = "bin/cellgate"
LOST_SITE = "a"
WARMUP_SECONDS = 30
FAULT_START_SECONDS = 10
FAULT_SECONDS = 15
DISK_SAMPLE_INTERVAL_SECONDS = 0.2


def count_disk_waits(roles: dict[int, str], wait_counts: Counter[str]) -> None:
    """Adds each thread that is in uninterruptible sleep."""
    for pid, role in roles.items():
        for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
            try:
                wait_counts[role] += stat.read_text().rpartition(")")[2].split()[0] == "D"
            except OSError:
                continue


def measure_phase(name: str, seconds: float, roles: dict[int, str]) -> list[str]:
    first: Sample = take_sample(roles)
    wait_counts: Counter[str] = Counter()
    sample_count = 0
    while time.monotonic_ns() - first.nanos < seconds * 1e9:
        count_disk_waits(roles, wait_counts)
        sample_count += 1
        time.sleep(DISK_SAMPLE_INTERVAL_SECONDS)
    last = take_sample(roles)
    nanos = last.nanos - first.nanos
    groups = compute_usage(first, last)
    lines = []
    for role in ("router", "node"):
        threads = [usage for group, usages in groups.items() if group.startswith(role) for usage in usages]
        cores = sum(usage.run_nanos for usage in threads) / nanos
        kernel_ticks = sum(usage.kernel_ticks for usage in threads)
        kernel_share = kernel_ticks / (kernel_ticks + sum(usage.user_ticks for usage in threads))
        lines.append(
            f"{name} {role}s: user {cores * (1 - kernel_share):.1f} kernel {cores * kernel_share:.1f}"
            f" core wait {sum(usage.wait_nanos for usage in threads) / nanos:.1f}"
            f" disk wait {wait_counts[role] / sample_count:.1f}"
            f" busiest thread {max(usage.run_nanos for usage in threads) / nanos:.2f}"
        )
    return lines


def describe_export(directory: Path, start_time: float) -> str:
    """Returns when the shards finished their last file."""
    end_times: dict[str, float] = {}
    byte_counts: Counter[str] = Counter()
    files = list(directory.glob("*/shard-*.csv"))
    for file in files:
        shard = file.name.split("-")[1]
        end_times[shard] = max(end_times.get(shard, 0), file.stat().st_mtime - start_time)
        byte_counts[shard] += file.stat().st_size
    first_seconds = min(file.stat().st_mtime for file in files) - start_time
    shards = sorted(end_times, key=end_times.__getitem__)
    half, ninth_decile, last = (end_times[shards[(len(shards) - 1) * percent // 100]] for percent in (50, 90, 100))
    return (
        f"export: {byte_counts.total() / 1e6:.0f} MB, first file {first_seconds:.1f} s,"
        f" half {half:.1f} s, 90% {ninth_decile:.1f} s, last {last:.1f} s with"
        f" {byte_counts[shards[-1]] * len(shards) / byte_counts.total():.2f} times the mean bytes"
    )


def run_job(arguments: argparse.Namespace, directory: Path, cluster: list[str]) -> None:
    bench = [CELLGATE, "bench", *cluster, f"--buyers={arguments.buyers}"]
    subprocess.run([*bench, "--load-only"], check=True, stdout=subprocess.DEVNULL)
    roles = {
        int(lock.read_text()): lock.parent.name.partition("-")[0]
        for lock in directory.glob("cluster/*/lock")
        if f"-{LOST_SITE}-" not in lock.parent.name
    }
    # Connections open before this time, so the phases below are those of the generator.
    load_time = int(time.time()) + 15
    bench += [
        "--skip-load", "--scenario=site-kill", f"--fault-site={LOST_SITE}", f"--fault-duration={FAULT_SECONDS}s",
        f"--read-rate={arguments.read_rate}", f"--warmup={WARMUP_SECONDS}s", "--duration=35s",
        # With the default factor, the pools exceed 20,000 open files in the site loss.
        "--connection-factor=2",
        "--start-at=" + time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(load_time)),
    ]
    with subprocess.Popen(bench):
        time.sleep(load_time + WARMUP_SECONDS - time.time())
        export_time = time.time()
        export = [
            CELLGATE, "export", *cluster, f"--database=cellgate_bench_{arguments.buyers}", "--site=b", "--format=csv",
            "--tables=orders,payments,refunds,buyers,listings", f"--output={directory}/export",
        ]
        with subprocess.Popen(export, stdout=subprocess.DEVNULL) as exporter:
            lines = measure_phase("before", FAULT_START_SECONDS, roles)
            lines += measure_phase("site lost", FAULT_SECONDS, roles)
    print(*lines, sep="\n")
    if exporter.returncode:
        print(f"export: exit status {exporter.returncode}")
    else:
        print(describe_export(directory / "export", export_time))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=256)
    parser.add_argument("--buyers", type=int, default=1_000_000)
    parser.add_argument("--read-rate", type=int, default=100_000)
    parser.add_argument("--port", type=int, default=15306)
    arguments = parser.parse_args()
    subprocess.run([CELLGATE, "startup-cache"], check=True)
    with tempfile.TemporaryDirectory() as directory:
        cluster = [f"--data-dir={directory}/cluster"]
        try:
            up = [CELLGATE, "cluster", "up", *cluster, f"--shards={arguments.shards}", f"--port={arguments.port}"]
            subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
            run_job(arguments, Path(directory), cluster)
        finally:
            subprocess.run([CELLGATE, "cluster", "down", *cluster], check=False, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
