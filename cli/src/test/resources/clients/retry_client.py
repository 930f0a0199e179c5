# RetryLoopIT prepends the manual's run_transaction.
# Arguments: SIGNAL_DIRECTORY CLIENT_ID PORT, with the password in MYSQL_PWD.
import os
import random  # noqa: F401 (the manual's function uses it)
import sys
import time
from pathlib import Path

import pymysql

ADD_TO_BALANCE = "UPDATE accounts SET balance = balance + %s WHERE id = %s"
signal_directory, client_id = Path(sys.argv[1]), int(sys.argv[2])
connection = pymysql.connect(
    host="127.0.0.1",
    port=int(sys.argv[3]),
    user="root",
    password=os.environ["MYSQL_PWD"],
    database="app",
)
cursor = connection.cursor()


def transfer() -> None:
    paused_file = signal_directory / f"paused-{client_id}"
    if paused_file.exists():
        (signal_directory / f"retried-{client_id}").touch()
    cursor.execute(ADD_TO_BALANCE, (-1, client_id))
    if not paused_file.exists():
        paused_file.touch()
        while not (signal_directory / "resume").exists():
            time.sleep(0.02)
    cursor.executemany("INSERT INTO entries VALUES (%s)", [(client_id,)] * 3)
    try:
        cursor.execute(ADD_TO_BALANCE, (1, -client_id))
    except pymysql.MySQLError as error:
        (signal_directory / f"error-{error.args[0]}-{client_id}").touch()
        raise


cursor.execute("SET innodb_lock_wait_timeout = 1")
run_transaction(connection, transfer)  # noqa: F821 (prepended)
