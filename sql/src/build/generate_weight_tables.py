#!/usr/bin/env python3
"""Writes the collation weight tables from the WEIGHT_STRING() of a MySQL 8.4 server.

Usage: generate_weight_tables.py SOCKET_PATH

The tables define stored keys and shard placement, so existing ones must never change.
uca1400.weights.gz is not written: it is utf8mb4_uca1400_nopad_ai_ci of MariaDB 10.11.
"""

import gzip
import struct
import sys
from pathlib import Path

import pymysql

OUTPUT_DIRECTORY = Path(__file__).parent.parent / "main/resources/io/cellgate/sql/type"
COLLATIONS = {
    "uca900": "utf8mb4_0900_ai_ci",
    "uca400": "utf8mb4_unicode_ci",
    "general": "utf8mb4_general_ci",
}


def read_runs(cursor, collation: str) -> list[list]:
    """Returns [first code point, step of the last weight, first weights] for each run."""
    cursor.execute(
        "WITH RECURSIVE code_points (seq) AS "
        "(SELECT 0 UNION ALL SELECT seq + 1 FROM code_points WHERE seq < 1114111) "
        "SELECT seq, WEIGHT_STRING(CONVERT(CHAR(seq USING utf32) USING utf8mb4) "
        f"COLLATE {collation}) FROM code_points WHERE seq NOT BETWEEN 55296 AND 57343 ORDER BY seq"
    )
    runs = []
    for code_point, weight_string in cursor:
        weights = struct.unpack(f">{len(weight_string) // 2}H", weight_string)
        if runs:
            first_code_point, step, first_weights = runs[-1]
            distance = code_point - first_code_point
            if len(weights) == len(first_weights) and weights[:-1] == first_weights[:-1]:
                difference = weights[-1] - first_weights[-1] if weights else 0
                if distance == 1 and difference in (0, 1):
                    step = runs[-1][1] = difference
                if difference == step * distance:
                    continue
        runs.append([code_point, 0, weights])
    return runs


def main() -> None:
    cursor = pymysql.connect(unix_socket=sys.argv[1], user="root").cursor()
    cursor.execute("SET cte_max_recursion_depth = 1114112")
    for name, collation in COLLATIONS.items():
        runs = read_runs(cursor, collation)
        content = struct.pack(">I", len(runs)) + b"".join(
            struct.pack(f">IBB{len(weights)}H", code_point, step, len(weights), *weights)
            for code_point, step, weights in runs
        )
        (OUTPUT_DIRECTORY / f"{name}.weights.gz").write_bytes(gzip.compress(content, mtime=0))


if __name__ == "__main__":
    main()
