#!/usr/bin/env python3
"""Runs exports of the marketplace one after another, checks each manifest, and deletes the output.

Every line of the output starts with the Unix time. Unknown options go to `cellgate export`.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

TABLES = "archived_orders,orders,payments,refunds,seller_credits,seller_debits"


def print_with_time(text: str) -> None:
    print(f"{time.time():.1f} {text.rstrip()}", flush=True)


def check_manifest(manifest_file: Path, archived_row_count: int) -> bool:
    """A payment or refund and its seller's row commit together, so a cut has equally many of each."""
    row_counts = {table["name"]: table["row_count"] for table in json.loads(manifest_file.read_text())["tables"]}
    is_consistent = (
        row_counts["archived_orders"] == archived_row_count
        and row_counts["payments"] == row_counts["seller_credits"]
        and row_counts["refunds"] == row_counts["seller_debits"]
    )
    print_with_time(f"{'CONSISTENT' if is_consistent else 'INCONSISTENT'} {row_counts}")
    return is_consistent


def run_export(options: argparse.Namespace, export_options: list[str]) -> bool:
    output_directory = Path(tempfile.mkdtemp(dir=options.work_dir))
    command = [options.cellgate, "export", f"--tables={TABLES}", f"--output={output_directory}", *export_options]
    try:
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as export:
            for line in export.stdout or []:
                print_with_time(line)
        if export.returncode != 0:
            print_with_time(f"FAILED with exit status {export.returncode}")
            return False
        return check_manifest(output_directory / "manifest.json", options.archived_rows)
    finally:
        shutil.rmtree(output_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--cellgate", default="cellgate")
    parser.add_argument("--work-dir", type=Path, required=True)
    parser.add_argument("--archived-rows", type=int, required=True, help="--rows of load_archive.py")
    parser.add_argument("--first-start", type=float, required=True, help="Unix time")
    parser.add_argument("--last-start", type=float, required=True, help="no export starts after this Unix time")
    options, export_options = parser.parse_known_args()
    time.sleep(max(0.0, options.first_start - time.time()))
    while run_export(options, export_options):
        if time.time() > options.last_start:
            return
    raise SystemExit(1)


if __name__ == "__main__":
    main()
