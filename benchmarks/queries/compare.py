#!/usr/bin/env python3
"""Times loads and queries on a local cellgate cluster and one MariaDB, alternately, and compares their rows.

Needs Linux and mariadb-server. journal/earlier-figures.md has the results.
"""

import argparse
import random
import re
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from servers import Cellgate, Configuration, MariaDb, Measurement, Server
from statements import Load, Query, create_loads, create_queries

CONFIGURATIONS = {
    "default": Configuration(),
    "tls": Configuration(tls=True),
    "small-caches": Configuration(small_caches=True),
}
# A node keeps 7 s of row versions in memory, which would throttle the next load and bypass the caches.
HISTORY_SECONDS = 8


def format_measurements(measurements: list[Measurement], divisor: int) -> str:
    def format_milliseconds(seconds: float) -> str:
        milliseconds = 1000 * seconds / divisor
        return f"{milliseconds:,.0f}" if milliseconds >= 100 else f"{milliseconds:.3g}"

    walls = [measurement.wall_seconds for measurement in measurements]
    cpu = statistics.median(measurement.cpu_seconds for measurement in measurements)
    values = map(format_milliseconds, (statistics.median(walls), min(walls), max(walls), cpu))
    return "{} ({}-{}) | {}".format(*values)


def print_row(name: str, rounds: list[list[Measurement]], divisor: int) -> None:
    columns = (format_measurements(list(measurements), divisor) for measurements in zip(*rounds))
    print(f"| {name} |", " | ".join(columns), "|", flush=True)


def run_and_compare(servers: list[Server], statements: list[str], connection_count: int = 1) -> list[Measurement]:
    measurements = [server.run_statements(statements, connection_count) for server in servers]
    if len({measurement.row_digest for measurement in measurements}) != 1:
        raise SystemExit(f"The servers returned different rows for statements like: {statements[0][:200]}")
    return measurements


def run_load(servers: list[Server], load: Load) -> list[Measurement]:
    run_and_compare(servers, [f"DROP TABLE IF EXISTS {load.table}", f"CREATE TABLE {load.table} {load.columns}"])
    measurements = run_and_compare(servers, load.create_inserts(), load.connection_count)
    loaded_time = time.monotonic()
    # A new connection has no position token, so it could read from before the last INSERT.
    time.sleep(1)
    run_and_compare(servers, [f"SELECT * FROM {load.table}"])
    if measurements[0].wall_seconds > 1:
        time.sleep(max(0, loaded_time + HISTORY_SECONDS - time.monotonic()))
    return measurements


def run_loads(servers: list[Server], order_count: int, is_selected: Callable[[str], object], run_count: int) -> None:
    """Times the selected loads, and runs the last load of each table in any case."""
    loads = create_loads(order_count)
    last_loads = {load.table: load for load in loads}
    for load in loads:
        if is_selected(load.name):
            print_row(load.name, [run_load(servers, load) for _ in range(run_count)], 1)
        elif load is last_loads[load.table]:
            run_load(servers, load)


def run_query(servers: list[Server], query: Query, order_count: int, options: argparse.Namespace) -> None:
    generator = random.Random(query.name)
    warmup_statements = query.create_statements(order_count, generator)
    warmup_deadline = time.monotonic() + options.warmup_seconds
    run_and_compare(servers, warmup_statements, query.connection_count)
    while time.monotonic() < warmup_deadline:
        servers[0].run_statements(warmup_statements, query.connection_count)
    rounds = [
        run_and_compare(servers, query.create_statements(order_count, generator), query.connection_count)
        for _ in range(options.runs)
    ]
    print_row(query.name, rounds, query.statement_count)


def compare_servers(order_count: int, directory: Path, options: argparse.Namespace) -> None:
    cellgate = Cellgate(directory / "cellgate", options.port, options.cellgate, options.link_rtt)
    servers = [cellgate, MariaDb(directory / "mariadb", options.port + 3, cellgate.secrets_directory)]
    with ExitStack() as cleanup:
        for server in servers:
            cleanup.callback(server.stop_processes)
        for index, name in enumerate(options.configurations):
            for server in servers:
                server.restart_with(CONFIGURATIONS[name])
            print(f"\n{order_count:,} orders, {name}\n")
            print("| Milliseconds: median (range) | cellgate | CPU | MariaDB | CPU |\n|---|---|---|---|---|")
            if index == 0:
                run_loads(servers, order_count, options.only.search, options.load_runs)
            for query in create_queries(order_count):
                if options.only.search(query.name):
                    run_query(servers, query, order_count, options)
            print(f"\nIdle, cellgate uses {cellgate.measure_idle_cores():.2f} cores, which its CPU column includes.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--orders", type=int, nargs="+", default=[100_000, 1_000_000], help="rows in table orders")
    parser.add_argument(
        "--configurations",
        nargs="+",
        choices=CONFIGURATIONS,
        default=list(CONFIGURATIONS),
        help="the data is loaded under the first",
    )
    parser.add_argument("--only", type=re.compile, default="", help="a regular expression for the cases to time")
    parser.add_argument("--runs", type=int, default=3, help="timed runs of each query")
    parser.add_argument("--load-runs", type=int, default=3, help="timed runs of each load")
    parser.add_argument("--warmup-seconds", type=float, default=4, help="before each query")
    parser.add_argument("--link-rtt", default="40ms", help="the round trip between cellgate's sites")
    parser.add_argument("--port", type=int, default=15306, help="of cellgate; MariaDB listens 3 above it")
    parser.add_argument(
        "--cellgate", type=Path, default=Path(__file__).resolve().parents[2] / "bin/cellgate", help="the launcher"
    )
    options = parser.parse_args()
    if min(options.orders) < 1000 or min(options.runs, options.load_runs) < 1:
        parser.error("--orders must be at least 1000, and --runs and --load-runs at least 1")
    # SystemExit stops the servers; the default action would leave them running.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    for order_count in options.orders:
        with tempfile.TemporaryDirectory() as directory:
            compare_servers(order_count, Path(directory), options)


if __name__ == "__main__":
    main()
