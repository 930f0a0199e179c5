#!/usr/bin/python3
"""Reads a router's binlog and discards it. Needs PyMySQL, and the root password in CELLGATE_PASSWORD.

With --seconds it follows from the present, and prints the delay from each transaction's commit to its arrival.
Without, it reads all retained files, and prints the rate.
"""

import argparse
import os
import struct
import time

import pymysql

COM_BINLOG_DUMP = 0x12
GTID_EVENT = 33
# From the packet header: the OK byte, then the event's type, and the commit time of a GTID event.
TYPE_OFFSET = 9
COMMIT_TIME_OFFSET = 66


def request_dump(port: int, follows: bool):
    connection = pymysql.connect(
        host="127.0.0.1", port=port, user="root", password=os.environ["CELLGATE_PASSWORD"], ssl_disabled=True
    )
    file_name, offset = "", 4
    with connection.cursor() as cursor:
        cursor.execute("SET @source_binlog_checksum = 'CRC32', @source_heartbeat_period = 1000000000")
        if follows:
            cursor.execute("SHOW BINARY LOG STATUS")
            file_name, offset = cursor.fetchone()[:2]
    payload = struct.pack("<BIHI", COM_BINLOG_DUMP, offset, 0 if follows else 1, os.getpid()) + file_name.encode()
    connection._sock.sendall(struct.pack("<I", len(payload)) + payload)
    return connection


def read_delays(socket, end_time: float) -> tuple[list[float], int]:
    """Returns each transaction's delay in seconds, and the bytes received."""
    delays, byte_count, data = [], 0, b""
    while time.time() < end_time:
        chunk = socket.recv(1 << 22)
        if not chunk:
            raise SystemExit("the router closed the connection")
        arrival_time, start = time.time(), 0
        data += chunk
        byte_count += len(chunk)
        while (end := start + 4 + int.from_bytes(data[start:start + 3], "little")) <= len(data):
            if data[start + 4] == 0xFE:
                return delays, byte_count
            if data[start + 4] == 0xFF:
                raise SystemExit(data[start + 13:end].decode())
            if data[start + TYPE_OFFSET] == GTID_EVENT:
                index = start + COMMIT_TIME_OFFSET
                delays.append(arrival_time - int.from_bytes(data[index:index + 7], "little") / 1e6)
            start = end
        data = data[start:]
    return delays, byte_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=15306)
    parser.add_argument("--seconds", type=float)
    arguments = parser.parse_args()
    connection = request_dump(arguments.port, arguments.seconds is not None)
    start_time, start_cpu = time.time(), time.process_time()
    delays, byte_count = read_delays(connection._sock, start_time + (arguments.seconds or float("inf")))
    seconds = time.time() - start_time
    print(
        f"binlog: {len(delays):,} transactions, {byte_count / 1e6:.0f} MB in {seconds:.1f} s ="
        f" {len(delays) / seconds:,.0f} a second; consumer CPU {time.process_time() - start_cpu:.1f} s"
    )
    if arguments.seconds and delays:
        delays.sort()
        median, p99 = (1000 * delays[int(len(delays) * share)] for share in (0.5, 0.99))
        print(f"binlog delay: p50 {median:.0f} ms, p99 {p99:.0f} ms, max {1000 * delays[-1]:.0f} ms")


if __name__ == "__main__":
    main()
