"""Usage: pymysql_client.py WRITER_PORT READER_PORT DATABASE, with the password in MYSQL_PWD."""

import datetime
import decimal
import os
import sys

import pymysql


def connect(port: str) -> pymysql.Connection:
    return pymysql.connect(
        host="127.0.0.1",
        port=int(port),
        user="root",
        password=os.environ["MYSQL_PWD"],
        database=sys.argv[3],
    )


ORDERS = tuple(
    (
        order_id,
        decimal.Decimal("12.50"),
        "it's 😀",
        b"\x00\xff'\\",
        datetime.datetime(2024, 2, 29, 1, 2, 3, 456000),
    )
    for order_id in range(10)
)

with connect(sys.argv[1]) as writer, writer.cursor() as cursor:
    cursor.execute(
        "CREATE TABLE orders (id INT PRIMARY KEY, total DECIMAL(10, 2), note VARCHAR(20),"
        " receipt BLOB, created DATETIME(3))"
    )
    cursor.executemany("INSERT INTO orders VALUES (%s, %s, %s, %s, %s)", ORDERS)
    writer.commit()
    assert cursor.execute("DELETE FROM orders") == len(ORDERS)
    writer.rollback()
    cursor.execute("SELECT @@position_token")
    (token,) = cursor.fetchone()

with connect(sys.argv[2]) as reader, reader.cursor() as cursor:
    cursor.execute("SET position_token = %s", (token,))
    cursor.execute("START TRANSACTION READ ONLY")
    cursor.execute("SELECT * FROM orders ORDER BY id")
    assert cursor.fetchall() == ORDERS
    cursor.execute("SHOW STATUS LIKE 'Primary_statements'")
    assert cursor.fetchone() == ("Primary_statements", "0")
    reader.ping(reconnect=False)
