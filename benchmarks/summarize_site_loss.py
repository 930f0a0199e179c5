#!/usr/bin/env python3
"""Prints the surviving sites' latency by second, from the JSON of a `bench --scenario site-*` run."""

import argparse
import json
from pathlib import Path
from typing import Any

READ_CLASSES = ("POINT_READ", "READ_TRANSACTION", "TOKEN_READ")
WRITE_CLASS = "SINGLE_SHARD_WRITE"


def format_seconds(report: dict[str, Any], request_class: str, field: str, seconds: range) -> str:
    """Returns the highest `field` among the surviving sites for each second, in milliseconds."""
    values = dict.fromkeys(seconds, 0.0)
    for row in report["timeline"]:
        is_survivor = row["site"] != report["scenario"]["lost_site"]
        if row["request_class"] == request_class and is_survivor and row["second"] in values:
            value = row["requests"]["latency"][field]
            values[row["second"]] = max(values[row["second"]], float("inf") if value is None else value)
    return " ".join(f"{value:.0f}" for value in values.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    report = json.loads(parser.parse_args().report.read_text())
    start = report["scenario"]["fault_start_second"]
    end = report["scenario"]["fault_end_second"]
    periods = (range(start), range(start, end), range(end, report["result"]["duration_seconds"]))
    columns = [(name, "p99") for name in READ_CLASSES] + [(WRITE_CLASS, "p50"), (WRITE_CLASS, "p99")]
    for request_class, percentile in columns:
        parts = (format_seconds(report, request_class, f"{percentile}_millis", period) for period in periods)
        print(f"{request_class} {percentile}: {' | '.join(parts)}")


if __name__ == "__main__":
    main()
