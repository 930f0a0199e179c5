#!/usr/bin/env python3
"""Runs files of SQLite's sqllogictest corpus on cellgate and on MySQL 8.4, and compares each query's rows.

The corpus is not part of this repository. Prints each query that differs, and then the counts.
The root password of cellgate is read from CELLGATE_PASSWORD; MySQL's root has none.
"""

import argparse
import collections
import os
import random
import re
from collections.abc import Iterator
from pathlib import Path

import pymysql

UNSUPPORTED = 1235
DATABASE = f"sqllogictest_{os.getpid()}"


def read_records(path: Path) -> Iterator[tuple[bool, str]]:
    """Yields whether each record for MySQL is a query, and its SQL."""
    for record in re.split(r"\n\s*\n", path.read_text().replace("\r", "")):
        lines = [line for line in record.strip().split("\n") if not line.startswith("#")]
        applies = True
        while lines and lines[0].startswith(("skipif", "onlyif")):
            keyword, engine = lines.pop(0).split()[:2]
            applies &= (engine == "mysql") == (keyword == "onlyif")
        if applies and lines and lines[0].startswith(("statement", "query")):
            yield lines[0].startswith("query"), "\n".join(lines[1:]).split("\n----")[0]


def run_statement(connection: pymysql.Connection, sql: str) -> tuple[int, object]:
    """Returns the error code and message, or 0 and the sorted rows."""
    with connection.cursor() as cursor:
        try:
            cursor.execute(sql)
        except pymysql.MySQLError as error:
            return error.args[0], error.args[1]
        return 0, sorted(map(repr, cursor.fetchall()))


def compare_file(path: Path, servers: list[pymysql.Connection], sample_size: int) -> Iterator[str]:
    """Yields the verdict on each of at most sample_size queries."""
    records = list(read_records(path))
    query_indexes = [index for index, (is_query, _) in enumerate(records) if is_query]
    sample = set(random.Random(0).sample(query_indexes, min(sample_size, len(query_indexes))))
    for server in servers:
        for sql in (f"CREATE DATABASE {DATABASE}", f"USE {DATABASE}"):
            run_statement(server, sql)
    for index, (is_query, sql) in enumerate(records):
        if is_query and index not in sample:
            continue
        actual, expected = (run_statement(server, sql) for server in servers)
        if actual == expected or (actual[0] == expected[0] and actual[0] != 0):
            verdict = "equal"
        else:
            verdict = "refused" if actual[0] == UNSUPPORTED else "different"
            print(f"{verdict}: {path.name}: {' '.join(sql.split())}")
            print(f"  cellgate: {actual!s:.200}\n  MySQL: {expected!s:.200}")
        if is_query or verdict != "equal":
            yield verdict
    for server in servers:
        run_statement(server, f"DROP DATABASE {DATABASE}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cellgate-port", type=int, default=15306)
    parser.add_argument("--mysql-port", type=int, default=3306)
    parser.add_argument("--sample-size", type=int, default=1000, help="the most queries of one file")
    parser.add_argument("files", type=Path, nargs="+")
    options = parser.parse_args()
    logins = [(options.cellgate_port, os.environ["CELLGATE_PASSWORD"]), (options.mysql_port, "")]
    servers = [
        pymysql.connect(host="127.0.0.1", port=port, user="root", password=password, autocommit=True, conv={})
        for port, password in logins
    ]
    # With its default, MySQL takes minutes to plan the largest joins.
    run_statement(servers[1], "SET optimizer_search_depth = 2")
    counts: collections.Counter[str] = collections.Counter()
    for path in options.files:
        counts.update(compare_file(path, servers, options.sample_size))
    print(dict(counts), f"{100 * counts['equal'] / counts.total():.2f}% equal")


if __name__ == "__main__":
    main()
