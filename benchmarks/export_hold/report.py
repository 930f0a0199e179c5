#!/usr/bin/env python3
"""Prints a hold's records per minute and per phase. With --export, checks the export instead."""

import argparse
import json
import sys
from pathlib import Path

import duckdb

MEBIBYTE = 2**20


def load_records(database: duckdb.DuckDBPyConnection, output_directory: Path) -> None:
    for kind in ["reads", "transfers"]:
        database.read_csv(
            str(output_directory / f"{kind}.csv"),
            columns={"id": "BIGINT", "start_time": "DOUBLE", "latency": "DOUBLE"},
            ignore_errors=True,  # The last line is incomplete while traffic runs.
        ).create(f"sent_{kind}")
    database.read_csv(
        str(output_directory / "phases.csv"), columns={"phase": "TEXT", "start_time": "DOUBLE"}
    ).create("phases")


def check_export(database: duckdb.DuckDBPyConnection, options: argparse.Namespace) -> bool:
    for table in ["accounts", "transfers"]:
        database.read_parquet(str(options.export / table / "*.parquet")).create_view(table)
    loaded = json.loads((options.output / "load.json").read_text())
    # Each query counts violations.
    queries = {
        "balances that differ from the sum of their transfers": """
            SELECT count(*) FROM accounts FULL JOIN (
              SELECT id, sum(amount) AS total FROM (
                SELECT payee_id AS id, amount FROM transfers
                UNION ALL SELECT payer_id, -amount FROM transfers) GROUP BY id) USING (id)
            WHERE balance IS DISTINCT FROM coalesce(total, 0)""",
        "transfers confirmed before the export, and missing": """
            SELECT count(*) FROM sent_transfers ANTI JOIN transfers USING (id)
            WHERE start_time + latency < (SELECT start_time FROM phases WHERE phase = 'freeze')""",
        "transfers started after the freeze, and present": """
            SELECT count(*) FROM transfers LEFT JOIN sent_transfers USING (id)
            WHERE start_time IS NULL
              OR start_time > (SELECT start_time FROM phases WHERE phase = 'held')""",
        "accounts missing or repeated": f"""
            SELECT abs(count(*) - {loaded["row_count"]}) + count(*) - count(DISTINCT id)
            FROM accounts""",
        "difference from the loader's checksum": f"""
            SELECT sum(('0x' || md5(id || profile)[1:15])::BIGINT) - {loaded["checksum"]}
            FROM accounts""",
    }
    print("transfers:", database.sql("SELECT count(*) FROM transfers").fetchall()[0][0])
    is_exact = True
    for name, query in queries.items():
        [(violation_count,)] = database.sql(query).fetchall()
        print(f"{name}: {violation_count}", flush=True)
        is_exact &= violation_count == 0
    return is_exact


def load_samples(database: duckdb.DuckDBPyConnection, output_directory: Path) -> None:
    database.execute(
        """CREATE TABLE samples (start_time DOUBLE, resident DOUBLE, heap DOUBLE, versions DOUBLE,
          retained DOUBLE, primary_pages DOUBLE)"""
    )
    for line in (output_directory / "samples.jsonl").read_text().splitlines():
        sample = json.loads(line)
        for node in sample["status"]["nodes"]:
            metrics = sample["metrics"][node["id"]]
            replicas = node["process"]["server"]["replicas"].values()
            byte_counts = [
                metrics["process_resident_memory_bytes"],
                metrics["cellgate_heap_after_gc_bytes"],
                sum(replica["history_bytes"] for replica in replicas),
                sum(cut["retained_bytes"] for replica in replicas for cut in replica["frozen_cuts"]),
            ]
            primary_page_count = sum(
                metrics.get(f'cellgate_node_replica_export_pages_total{{shard="{replica["shard"]}"}}', 0)
                for replica in sample["status"]["replicas"]
                if replica["node"] == node["id"] and replica["role"] == "primary"
            )
            database.execute(
                "INSERT INTO samples VALUES (?, ?, ?, ?, ?, ?)",
                [sample["time"], *(count / MEBIBYTE for count in byte_counts)]
                + [primary_page_count],
            )


def print_summary(database: duckdb.DuckDBPyConnection, period: str) -> None:
    """Groups by the SQL expression `period`. Sizes are the largest of any node, in MiB."""

    def summarize(table: str, columns: str) -> str:
        return f"""(SELECT {period} AS period, {columns}
            FROM {table} record ASOF JOIN phases ON record.start_time >= phases.start_time
            GROUP BY ALL)"""

    reads = """min(record.start_time) AS time, mode(phase) AS phase, count(*) AS reads,
        count_if(isinf(latency)) AS failed_reads,
        round(1000 * quantile_disc(latency, 0.5), 2) AS p50_ms,
        round(1000 * quantile_disc(latency, 0.99), 2) AS p99_ms"""
    transfers = "count(*) AS transfers, count_if(isinf(latency)) AS failed_transfers"
    samples = "round(max(COLUMNS('resident|heap|versions|retained|primary_pages')), 1)"
    summary = database.sql(
        f"""SELECT * EXCLUDE (time) FROM {summarize("sent_reads", reads)}
        JOIN {summarize("sent_transfers", transfers)} USING (period)
        LEFT JOIN {summarize("samples", samples)} USING (period) ORDER BY time"""
    )
    for row in [summary.columns, *summary.fetchall()]:
        print(*row, sep=",")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--export", type=Path, help="the export's directory")
    options = parser.parse_args()
    database = duckdb.connect()
    load_records(database, options.output)
    if options.export:
        sys.exit(0 if check_export(database, options) else "The export is not exact")
    load_samples(database, options.output)
    print_summary(database, "floor((record.start_time - (SELECT min(start_time) FROM phases)) / 60)")
    print_summary(database, "phase")


if __name__ == "__main__":
    main()
