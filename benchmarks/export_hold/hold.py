#!/usr/bin/env python3
"""Holds one export's cut for a given time, and samples every node once a minute.

The export is killed once its cut is frozen, and resumed at the default rate so late that it is
nearly complete when the time is up. The remainder is then read without a rate limit.
"""

import argparse
import json
import subprocess
import threading
import time
from pathlib import Path

from cluster import get_node_metrics
from load import ROW_BYTES

DEFAULT_RATE_BYTES = 2e6
FREEZE_SECONDS = 20
REMAINDER_SECONDS = 240
SAMPLE_SECONDS = 60


def sample_nodes(options: argparse.Namespace) -> None:
    status_command = [options.cellgate, "cluster", "status", "--json", f"--config={options.config}"]
    while True:
        time.sleep(SAMPLE_SECONDS - time.time() % SAMPLE_SECONDS)
        try:
            sample = {"time": time.time(), "metrics": get_node_metrics(options.config)}
            sample["status"] = json.loads(subprocess.check_output(status_command))
        except (OSError, subprocess.CalledProcessError) as error:
            print("sample failed:", error, flush=True)
            continue
        with (options.output / "samples.jsonl").open("a") as samples:
            print(json.dumps(sample), file=samples)


def start_phase(options: argparse.Namespace, name: str) -> None:
    with (options.output / "phases.csv").open("a") as phases:
        print(f"{name},{time.time():.3f}", file=phases)


def start_export(options: argparse.Namespace, *arguments: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen(
        [options.cellgate, "export", f"--config={options.config}", "--database=app"]
        + ["--tables=transfers,accounts", f"--output={options.export}", "--lease=3h", *arguments]
    )


def run_export_until(options: argparse.Namespace, end_time: float) -> None:
    export = start_export(options, "--resume")
    time.sleep(end_time - time.time())
    export.kill()
    export.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--export", type=Path, required=True, help="the export's directory")
    parser.add_argument("--cellgate", default="cellgate", help="the command's path")
    parser.add_argument("--minutes-before", type=float, default=10)
    parser.add_argument("--minutes", type=float, default=120)
    parser.add_argument("--minutes-after", type=float, default=10)
    options = parser.parse_args()
    row_count = json.loads((options.output / "load.json").read_text())["row_count"]
    topology = json.loads(options.config.read_text())
    shard_count = len({replica["shard"] for replica in topology.get("replicas", topology["nodes"])})
    export_seconds = row_count * ROW_BYTES / shard_count / DEFAULT_RATE_BYTES

    threading.Thread(target=sample_nodes, args=[options], daemon=True).start()
    start_phase(options, "before")
    time.sleep(options.minutes_before * 60)
    start_phase(options, "freeze")
    run_export_until(options, time.time() + FREEZE_SECONDS)
    start_phase(options, "held")
    end_time = time.time() + options.minutes * 60
    time.sleep(max(0, options.minutes * 60 - export_seconds + REMAINDER_SECONDS))
    start_phase(options, "default rate")
    run_export_until(options, end_time)
    start_phase(options, "unthrottled")
    start_export(options, "--resume", "--rate=unlimited").wait()
    start_phase(options, "after")
    time.sleep(options.minutes_after * 60)
    start_phase(options, "end")


if __name__ == "__main__":
    main()
