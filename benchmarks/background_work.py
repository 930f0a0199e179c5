#!/usr/bin/env python3
"""Measures background work beside the mix, on a new local cluster. `index` needs PyMySQL.

It prints the speed of each kind of work, and the mix's latency without and with it. Every answer is checked.
CELLGATE runs the cluster from another installation. The generator is always this one.
"""

import argparse
import datetime
import json
import os
import pathlib
import shutil
import signal
import subprocess
import tempfile
import time

GENERATOR = str(pathlib.Path(__file__).resolve().parent.parent / "bin" / "cellgate")
CELLGATE = os.environ.get("CELLGATE", GENERATOR)
CONNECT_SECONDS = 8
WARMUP_SECONDS = 8


class Benchmark:
    def __init__(self, options: argparse.Namespace, directory: pathlib.Path) -> None:
        self.options = options
        self.directory = directory
        self.cluster_option = f"--data-dir={directory / 'cluster'}"
        self.database = f"cellgate_bench_{options.buyers}"
        self.bench_command = [GENERATOR, "bench", self.cluster_option, "--no-admin", f"--buyers={options.buyers}"]

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output([CELLGATE, *arguments, self.cluster_option], text=True)

    def get_status(self) -> dict:
        return json.loads(self.run_command("cluster", "status", "--json"))

    def list_counters(self, name: str) -> list[int]:
        return [node["process"]["counters"].get(name, 0) for node in self.get_status()["nodes"]]

    def start_mix(self, warmup_seconds: int) -> tuple[subprocess.Popen, float]:
        """Returns the generator, and the time at which its measurement begins."""
        start_time = time.time() + CONNECT_SECONDS
        start_text = datetime.datetime.fromtimestamp(start_time, datetime.timezone.utc).isoformat()
        command = self.bench_command + [
            "--skip-load", "--json", f"--read-rate={self.options.read_rate}",
            f"--reads-per-write={self.options.read_rate / self.options.write_rate}",
            f"--start-at={start_text}", f"--warmup={warmup_seconds}s", f"--duration={self.options.duration}s"]
        return subprocess.Popen(command, stdout=subprocess.PIPE, text=True), start_time + warmup_seconds

    def measure_nothing(self) -> None:
        print_latency("normal", self.start_mix(self.options.warmup)[0])

    def measure_index(self) -> None:
        import pymysql

        password = (self.directory / "cluster" / "secrets" / "root.password").read_text().strip()
        port = self.get_status()["routers"][0]["port"]
        cursor = pymysql.connect(host="127.0.0.1", port=port, user="root", password=password,
                                 database=self.database, autocommit=True).cursor()
        generator, start_time = self.start_mix(WARMUP_SECONDS)
        sleep_until(start_time)
        build_count = 0
        while time.time() < start_time + self.options.duration:
            build_count += 1
            cursor.execute(f"CREATE INDEX index_{time.time_ns()} ON listings (listing_id)")
        row_rate = build_count * self.options.buyers / (time.time() - start_time)
        print(f"index: {build_count} builds, {row_rate:.0f} rows/s")
        print_latency("index", generator)

    def measure_export(self) -> None:
        generator, start_time = self.start_mix(WARMUP_SECONDS)
        sleep_until(start_time)
        output_directory = self.directory / "export"
        export_count = 0
        while time.time() < start_time + self.options.duration:
            export_count += 1
            self.run_command("export", f"--database={self.database}", "--tables=buyers,listings",
                             f"--output={output_directory}")
            shutil.rmtree(output_directory)
        print(f"export: {export_count} exports, {(time.time() - start_time) / export_count:.1f} s each")
        print_latency("export", generator)

    def measure_catch_up(self, whole_site: bool) -> None:
        nodes = self.get_status()["nodes"]
        victims = [node for node in nodes if node["site"] == nodes[-1]["site"]] if whole_site else nodes[-1:]
        generator, start_time = self.start_mix(self.options.downtime)
        sleep_until(start_time - self.options.downtime)
        for node in victims:
            os.kill(node["pid"], signal.SIGKILL)
        sleep_until(start_time - 2)
        before = self.get_status()["nodes"]
        print("retention:", before[0]["process"]["server"].get("log_retention"))
        # The first seconds show the latency with the nodes still down.
        sleep_until(start_time + 2)
        self.run_command("cluster", "start")
        listening_time = time.time()
        while any(node["problem"] for node in self.get_status()["nodes"]):
            if time.time() > listening_time + 60 + 2 * self.options.downtime:
                raise TimeoutError("the catch-up takes over twice the downtime")
            time.sleep(1)
        seconds = time.time() - listening_time
        replayed_seconds = time.time() - start_time + self.options.downtime
        copy_count = sum(self.list_counters("replication_snapshots_installed_total"))
        print(f"catch-up of {len(victims)} nodes: {replayed_seconds:.0f} s of writes in {seconds:.1f} s, "
              f"{replayed_seconds / seconds:.1f} times the write rate, {copy_count} copies")
        print_latency("catch-up", generator)


def sleep_until(wall_time: float) -> None:
    time.sleep(max(0.0, wall_time - time.time()))


def print_latency(label: str, generator: subprocess.Popen) -> None:
    report = json.loads(generator.communicate()[0])
    summary = report["summary"]
    classes = {name.lower(): requests for name, requests in summary["classes"].items()}
    latencies = ", ".join(
        "{} {p50_millis}/{p99_millis}".format(name, **classes[name]["latency"])
        for name in ("point_read", "read_transaction", "single_shard_write", "cross_shard_write"))
    error_count = sum(requests["refused_count"] + requests["failed_count"] for requests in classes.values())
    print(f"{label}: p50/p99 ms: {latencies}; {summary['writes_per_second']:.0f} writes/s, "
          f"{error_count} errors, {summary['wrong_answer_count']} wrong", flush=True)
    for request_class, site in [("point_read", "a"), ("point_read", "c"), ("single_shard_write", "a")]:
        print(f"{request_class} p99 by second in site {site}:", *(
            str(row["requests"]["latency"]["p99_millis"]).split(".")[0] for row in report["timeline"]
            if row["request_class"].lower() == request_class and row["site"] == site and row["second"] >= -3))
    if generator.returncode != 0:
        raise RuntimeError(f"bench exited with {generator.returncode}")


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="+", choices=["nothing", "node", "site", "index", "export"],
                        help="node and site are the catch-up after their downtime")
    for name, default in [("shards", 256), ("buyers", 1_000_000), ("read-rate", 100_000), ("write-rate", 6250)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    for name, default in [("warmup", 40), ("duration", 15), ("downtime", 180)]:
        parser.add_argument(f"--{name}", type=int, default=default, help="seconds")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        benchmark = Benchmark(options, pathlib.Path(directory))
        try:
            up_options = os.environ.get("UP_OPTIONS", "").split()
            benchmark.run_command("cluster", "up", f"--shards={options.shards}", *up_options)
            subprocess.run(benchmark.bench_command + ["--load-only"], check=True, stdout=subprocess.DEVNULL)
            for kind in options.kinds:
                if kind in ("node", "site"):
                    benchmark.measure_catch_up(whole_site=kind == "site")
                else:
                    getattr(benchmark, f"measure_{kind}")()
                print("congested intervals so far:", benchmark.list_counters("node_congested_intervals_total"))
        finally:
            benchmark.run_command("cluster", "down")


if __name__ == "__main__":
    run_benchmark()
