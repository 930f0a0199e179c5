#!/usr/bin/env python3
"""Measures statements on data that is several times a node's memory, on a local cluster in DATA_DIR.

Needs Linux, sysbench, fio, the mysql client, and seven times --data-mb of disk. A DATA_DIR that exists is used again.
The nodes get a small heap and block cache, the routers no cache, and the table files are dropped from the page cache
ten times a second. CELLGATE selects another installation. journal/disk-reads.md has results.
"""

import argparse
import concurrent.futures
import json
import os
import pathlib
import re
import subprocess
import threading
import time

DIRECTORY = pathlib.Path(__file__).resolve().parent
CELLGATE = os.environ.get("CELLGATE", DIRECTORY.parent / "bin/cellgate")
ROWS_PER_MB = 1000
HOT_ROW_COUNT = 2000
HISTORY_SECONDS = 10
# The latencies of these first seconds, in which other clients still connect, are not reported.
START_SECONDS = 2
# A host with a fifth of the data as memory gives a quarter of that to the caches.
DATA_MB_PER_CACHE_MIB = 21


class Cluster:
    def __init__(self, arguments):
        self.arguments = arguments
        self.directory = arguments.data_directory
        self.topology_file = self.directory / "cluster.json"
        self.row_count = arguments.data_mb * ROWS_PER_MB

    def run_command(self, *words, java_options=""):
        return subprocess.check_output(
            [CELLGATE, *words, "--data-dir", self.directory], env={**os.environ, "CELLGATE_JAVA_OPTIONS": java_options})

    def read_password(self):
        return (self.directory / "secrets/root.password").read_text().strip()

    def get_status(self):
        return json.loads(self.run_command("cluster", "status", "--json"))

    def run_sysbench(self, *options):
        result = subprocess.run(
            ["sysbench", DIRECTORY / "cold_reads.lua", "--mysql-host=127.0.0.1", f"--mysql-port={self.arguments.port}",
             "--mysql-user=root", f"--mysql-password={self.read_password()}", "--mysql-db=app", *options],
            capture_output=True, text=True)
        if result.returncode != 0 or "FATAL" in result.stdout and options[-1] == "run":
            raise RuntimeError(f"sysbench {' '.join(options)} failed: {result.stdout[-1000:]}")
        return result.stdout

    def run_statements(self, statement, row_count, thread_count, rate=0):
        """Returns statements per second, their p99 in milliseconds, and the refusals. A rate of 0 is a closed loop."""
        output = self.run_sysbench(
            f"--statement={statement}", f"--rows={row_count}", f"--threads={thread_count}", f"--rate={rate}",
            f"--time={START_SECONDS + self.arguments.seconds}", f"--report-checkpoints={START_SECONDS}",
            "--percentile=99", "--mysql-ignore-errors=9002", "run")
        count, p99, refusal_count = (
            float(re.findall(label + r":\s+(\S+)", output)[-1])
            for label in ("of events", "percentile", "ignored errors"))
        return count / self.arguments.seconds, p99, int(refusal_count)

    def load_rows(self):
        self.run_command("cluster", "up", f"--shards={self.arguments.shards}", f"--port={self.arguments.port}")
        subprocess.run(
            ["mysql", "--host=127.0.0.1", f"--port={self.arguments.port}", "--user=root", "app", "--execute",
             "CREATE TABLE cold (g INT, id INT, n INT, v VARBINARY(1000), PRIMARY KEY (g, id))"],
            env={**os.environ, "MYSQL_PWD": self.read_password()}, check=True)
        self.run_sysbench(f"--rows={self.row_count}", "--threads=16", "prepare")
        time.sleep(HISTORY_SECONDS)
        self.run_command("cluster", "down")

    def start_with_small_memory(self):
        topology = json.loads(self.topology_file.read_text())
        topology.update(node_cache_mib=self.arguments.data_mb * 5 // 6 // DATA_MB_PER_CACHE_MIB, router_cache_mib=0)
        self.topology_file.write_text(json.dumps(topology, indent=2))
        node_ids = ",".join(node["id"] for node in topology["nodes"])
        heap = f"{self.arguments.heap_mib}m"
        self.run_command("cluster", "start", f"--id={node_ids}", java_options=f"-Xms{heap} -Xmx{heap}")
        self.run_command("cluster", "up")

    def evict_tables(self, stopped):
        directories = list(self.directory.glob("*/state/replicas/*/engine/generation-*"))
        while not stopped.wait(0.1):
            for table in (table for directory in directories for table in directory.glob("*.sst")):
                try:
                    with open(table, "rb", buffering=0) as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                except FileNotFoundError:
                    pass  # A compaction has replaced it.


def read_cpu_seconds(pids):
    fields = (pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def find_loop_thread(pid):
    tasks = pathlib.Path(f"/proc/{pid}/task").iterdir()
    return next(f"{pid}/task/{task.name}" for task in tasks if re.match(r"node-\d", (task / "comm").read_text()))


def read_resident_mb(pid):
    return int(pathlib.Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 1e6


def count_device_reads(directory):
    device = directory.stat().st_dev
    return int(pathlib.Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[0])


def measure_disk_iops(directory):
    output = subprocess.check_output(
        ["fio", "--name=fio", f"--directory={directory}", "--unlink=1", "--size=1g", "--rw=randread", "--bs=4k",
         "--direct=1", "--ioengine=libaio", "--iodepth=64", "--runtime=3", "--time_based", "--output-format=json"])
    return json.loads(output)["jobs"][0]["read"]["iops"]


def measure_capacity(cluster, status):
    """Prints the cost of uniform point reads in a closed loop, and returns their rate."""
    pids = [node["pid"] for node in status["nodes"] if node["site"] == "a"]
    loop_threads = [find_loop_thread(pid) for pid in pids]

    def read_counters():
        return count_device_reads(cluster.directory), read_cpu_seconds(pids), read_cpu_seconds(loop_threads)

    before = read_counters()
    rate, p99, refusal_count = cluster.run_statements("read", cluster.row_count, cluster.arguments.connections)
    seconds = START_SECONDS + cluster.arguments.seconds
    iops, cores, loop_cores = ((end - start) / seconds for start, end in zip(before, read_counters()))
    print(f"{rate:.0f} uniform reads/s, p99 {p99} ms, {refusal_count} refused, {iops / rate:.2f} disk reads each")
    print(f"{len(pids)} nodes: {1e6 * cores / rate:.0f} us of CPU per read, loops {loop_cores / len(pids):.0%} busy")
    return rate


def measure_latencies(cluster, cold_rate):
    """Prints the p99 of each kind of statement, beside cold_rate uniform reads per second."""
    loads = {
        "cached read": ("read", HOT_ROW_COUNT // 10, 64, 500),
        "cached update": ("update", HOT_ROW_COUNT, 32, 50),
        "cold update": ("update", cluster.row_count, 32, 50),
        "cold scan": ("scan", cluster.row_count, 32, 100),
    }
    if cold_rate > 0:
        loads["cold read"] = ("read", cluster.row_count, cluster.arguments.connections, cold_rate)
    with concurrent.futures.ThreadPoolExecutor(len(loads)) as executor:
        results = dict(zip(loads, executor.map(lambda load: cluster.run_statements(*load), loads.values())))
    latencies = ", ".join(f"{name} {p99}" for name, (_, p99, _) in results.items())
    print(f"p99 ms at {cold_rate} cold reads/s: {latencies}; {sum(result[2] for result in results.values())} refused")


def measure_slow_disks(cluster, status):
    """Offers site a twice the reads that the disks of its nodes can serve."""
    node_ids = [node["id"] for node in status["nodes"] if node["site"] == "a"]
    for node_id in node_ids:
        cluster.run_command("fault", "slow-disk", f"--id={node_id}", "--delay=1ms")
    print("With 1,000 IOPS per node:", end=" ")
    measure_latencies(cluster, 2000 * len(node_ids))
    cluster.run_command("fault", "heal")


def measure_cluster(cluster):
    for _ in range(2):
        cluster.run_statements("read", cluster.row_count, cluster.arguments.connections)
    print("Warm-up:", end=" ")
    measure_latencies(cluster, 1000)
    status = cluster.get_status()
    rate = measure_capacity(cluster, status)
    for cold_rate in (0, cluster.arguments.cold_rate or int(rate / 2)):
        measure_latencies(cluster, cold_rate)
    measure_slow_disks(cluster, status)
    node = status["nodes"][0]
    table_mb = sum(table.stat().st_size for table in (cluster.directory / node["id"]).rglob("*.sst")) / 1e6
    print(f"{node['id']} has {table_mb:.0f} MB of tables, and {read_resident_mb(node['pid']):.0f} MB resident")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=pathlib.Path, metavar="DATA_DIR")
    parser.add_argument("--data-mb", type=int, default=5000)
    parser.add_argument("--heap-mib", type=int, default=256)
    parser.add_argument("--shards", type=int, default=6)
    parser.add_argument("--port", type=int, default=15306)
    parser.add_argument("--connections", type=int, default=256)
    parser.add_argument("--cold-rate", type=int, help="the rate beside the other statements; default: half the highest")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--load-only", action="store_true")
    arguments = parser.parse_args()
    cluster = Cluster(arguments)
    stopped = threading.Event()
    try:
        if not cluster.topology_file.exists():
            cluster.load_rows()
        if not arguments.load_only:
            print(f"fio: {measure_disk_iops(cluster.directory):.0f} random reads/s")
            cluster.start_with_small_memory()
            threading.Thread(target=cluster.evict_tables, args=[stopped]).start()
            measure_cluster(cluster)
    finally:
        stopped.set()
        cluster.run_command("cluster", "down")


if __name__ == "__main__":
    main()
