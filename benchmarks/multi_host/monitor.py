#!/usr/bin/env python3
"""Prints one JSON line per second with this host's resource usage and TCP echo latencies. Linux only.

It also answers the echoes of other hosts. Echoes are open-loop, and go to the peers in turn.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import re
import shutil
import struct
import time
from collections import Counter
from pathlib import Path

ECHO_FORMAT = struct.Struct("d92x")
ECHOES_PER_SECOND = 200
RECONNECT_SECONDS = 1
THREAD_INTERVAL_SECONDS = 5
MIN_RECORDED_THREAD_NANOS = 20_000_000
PROCESS_KINDS = ("node", "router", "bench", "export", "verify")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


class EchoClient:
    """Records each reply as its intended send time and its latency, both in seconds."""

    def __init__(self, peers: list[str], port: int) -> None:
        self.peers = peers
        self.port = port
        self.writers: dict[str, asyncio.StreamWriter] = {}
        self.replies: list[tuple[float, float]] = []

    async def receive_replies(self, peer: str) -> None:
        while True:
            try:
                reader, self.writers[peer] = await asyncio.open_connection(peer, self.port)
                while True:
                    (send_time,) = ECHO_FORMAT.unpack(await reader.readexactly(ECHO_FORMAT.size))
                    self.replies.append((send_time, time.time() - send_time))
            except (OSError, asyncio.IncompleteReadError):
                self.writers.pop(peer, None)
                await asyncio.sleep(RECONNECT_SECONDS)

    async def send_requests(self) -> None:
        send_time = time.time()
        for peer in itertools.cycle(self.peers):
            send_time += 1 / ECHOES_PER_SECOND
            # The timer of asyncio is up to 1 ms late, which is not part of the path's latency.
            await asyncio.sleep(send_time - time.time())
            if peer in self.writers:
                self.writers[peer].write(ECHO_FORMAT.pack(min(time.time(), send_time + 0.001)))

    def take_latencies(self) -> dict[int, list[int]]:
        """Returns the microseconds of the replies since the last call, by the second of their request."""
        latencies: dict[int, list[int]] = {}
        replies, self.replies = self.replies, []
        for send_time, latency in replies:
            latencies.setdefault(int(send_time), []).append(round(latency * 1e6))
        return latencies


async def answer_echoes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        while request := await reader.read(65536):
            writer.write(request)
    except OSError:
        writer.close()


def read_cpu_seconds(stat_file: Path) -> float:
    fields = stat_file.read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


def read_thread_seconds(directory: Path) -> dict[str, list]:
    """Returns the name, the running seconds and the seconds spent waiting for a core, by thread id."""
    threads = {}
    for task in (directory / "task").iterdir():
        with contextlib.suppress(OSError):
            run_nanos, wait_nanos, _ = map(int, (task / "schedstat").read_text().split())
            if run_nanos >= MIN_RECORDED_THREAD_NANOS:
                name = re.sub(r"(-[abc])?[-#:]?\d+", "", (task / "comm").read_text().strip())
                threads[task.name] = [name, round(run_nanos / 1e9, 2), round(wait_nanos / 1e9, 2)]
    return threads


def read_process_usage(includes_threads: bool) -> dict[str, dict]:
    """Returns the kind, CPU seconds, threads and resident bytes of each cellgate process, by process id."""
    processes = {}
    for directory in Path("/proc").glob("[0-9]*"):
        try:
            _, _, arguments = (directory / "cmdline").read_text().partition("cellgate.jar\0")
            kind = arguments.partition("\0")[0]
            if kind in PROCESS_KINDS:
                processes[directory.name] = {
                    "kind": kind,
                    "cpu_seconds": read_cpu_seconds(directory / "stat"),
                    "threads": read_thread_seconds(directory) if includes_threads else {},
                    "resident_bytes": int((directory / "statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE"),
                }
        except (OSError, IndexError, UnicodeDecodeError):
            continue
    return processes


def read_host_usage(data_directory: Path) -> dict[str, float]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    memory = {line.split(":")[0]: int(line.split()[1]) * 1024 for line in Path("/proc/meminfo").open()}
    counters: Counter[str] = Counter()
    for interface in Path("/sys/class/net").glob("*/device"):
        counters["sent_packets"] += int((interface.parent / "statistics/tx_packets").read_text())
    for disk in Path("/sys/block").glob("*/device"):
        counters["disk_reads"] += int((disk.parent / "stat").read_text().split()[0])
    return {
        **counters,
        "busy_seconds": (sum(ticks[:3]) + ticks[5] + ticks[6]) / TICKS_PER_SECOND,
        "steal_seconds": ticks[7] / TICKS_PER_SECOND,
        "page_cache_bytes": memory["Active(file)"] + memory["Inactive(file)"],
        "free_bytes": memory["MemFree"],
        "data_bytes": shutil.disk_usage(data_directory).used,
    }


async def print_samples(echo_client: EchoClient, data_directory: Path) -> None:
    while True:
        await asyncio.sleep(1 - time.time() % 1)
        sample = {
            "time": time.time(),
            "host": await asyncio.to_thread(read_host_usage, data_directory),
            "processes": await asyncio.to_thread(read_process_usage, round(time.time()) % THREAD_INTERVAL_SECONDS == 0),
            "echo_micros": echo_client.take_latencies(),
        }
        print(json.dumps(sample, separators=(",", ":")), flush=True)


async def run_monitor(options: argparse.Namespace) -> None:
    echo_client = EchoClient(options.peers, options.port)
    async with await asyncio.start_server(answer_echoes, options.listen_address, options.port):
        await asyncio.gather(
            print_samples(echo_client, options.data_dir),
            echo_client.send_requests(),
            *map(echo_client.receive_replies, options.peers),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--listen-address", default="127.0.0.1")
    parser.add_argument("--port", type=int, required=True, help="the echo port of every host")
    parser.add_argument("--data-dir", type=Path, required=True, help="the usage of its file system is recorded")
    parser.add_argument("peers", nargs="*", help="a client's routers, or a router's nodes, in its own site")
    asyncio.run(run_monitor(parser.parse_args()))


if __name__ == "__main__":
    main()
