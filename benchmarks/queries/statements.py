"""The tables, rows and statements of the comparison. All are derived from fixed seeds."""

import random
import time
from dataclasses import dataclass

ORDERS_PER_BUYER = 10
ORDERS_PER_SELLER = 1000
ORDERS_PER_DOCUMENT = 100
ORDER_COLUMNS = """(buyer_id BIGINT, id INT, seller_id INT NOT NULL, status VARCHAR(10), total DECIMAL(10,2),
  created DATETIME, note VARCHAR(100), PRIMARY KEY (buyer_id, id), KEY by_seller (seller_id, created))"""


def split_list(values: list[str], batch_size: int) -> list[list[str]]:
    return [values[start:start + batch_size] for start in range(0, len(values), batch_size)]


@dataclass(frozen=True)
class Load:
    """Fills an empty table. A later load of the same table replaces it."""

    name: str
    table: str
    columns: str
    rows: list[str]
    rows_per_insert: int
    connection_count: int
    inserts_per_transaction: int = 1

    def create_inserts(self) -> list[str]:
        row_batches = split_list(self.rows, self.rows_per_insert)
        inserts = [f"INSERT INTO {self.table} VALUES {','.join(rows)}" for rows in row_batches]
        if self.inserts_per_transaction == 1:
            return inserts
        return [";\n".join(["BEGIN", *batch, "COMMIT"]) for batch in split_list(inserts, self.inserts_per_transaction)]


@dataclass(frozen=True)
class Query:
    name: str
    template: str
    statement_count: int
    connection_count: int = 1

    def create_statements(self, order_count: int, generator: random.Random) -> list[str]:
        buyer_ids = range(order_count // ORDERS_PER_BUYER)
        return [
            self.template.format(
                buyer=generator.choice(buyer_ids),
                buyers=",".join(map(str, generator.choices(buyer_ids, k=200))) if "{buyers}" in self.template else "",
                seller=generator.randrange(order_count // ORDERS_PER_SELLER),
                document=generator.randrange(order_count // ORDERS_PER_DOCUMENT),
            )
            for _ in range(self.statement_count)
        ]


def create_orders(order_count: int, orders_per_buyer: int, generator: random.Random) -> list[str]:
    return [
        f"({index // orders_per_buyer},{index % orders_per_buyer},"
        f"{generator.randrange(max(1, order_count // ORDERS_PER_SELLER))},"
        f"'{generator.choice(['new', 'paid', 'done'])}',{generator.randrange(100_000) / 100},"
        f"'{time.strftime('%F %T', time.gmtime(1_900_000_000 + index))}','{generator.randbytes(30).hex()}')"
        for index in range(order_count)
    ]


def create_loads(order_count: int) -> list[Load]:
    generator = random.Random(1)
    buyer_count = order_count // ORDERS_PER_BUYER
    buyers = [f"({id},'buyer {id}','{generator.choice(['DE', 'FR', 'US'])}')" for id in range(buyer_count)]
    orders = create_orders(order_count, ORDERS_PER_BUYER, generator)
    hot_orders = create_orders(buyer_count, buyer_count, generator)
    documents = [
        f"({id},'title {id}','{generator.randbytes(8192).hex()}')" for id in range(order_count // ORDERS_PER_DOCUMENT)
    ]
    buyer_columns = "(id BIGINT PRIMARY KEY, name VARCHAR(40), country CHAR(2))"
    document_columns = "(id INT PRIMARY KEY, title VARCHAR(20), body TEXT)"
    return [
        Load("Load buyers, 8 connections", "buyers", buyer_columns, buyers, 1000, 8),
        Load("Load orders, 2,000 per INSERT", "orders", ORDER_COLUMNS, orders, 2000, 1),
        Load("Load orders, 10,000 per INSERT", "orders", ORDER_COLUMNS, orders, 10_000, 1),
        Load("Load orders, 10 INSERTs per COMMIT", "orders", ORDER_COLUMNS, orders, 2000, 1, 10),
        Load("Load orders, 8 connections", "orders", ORDER_COLUMNS, orders, 2000, 8),
        Load("Load one shard, 8 connections", "hot_orders", ORDER_COLUMNS, hot_orders, 1000, 8),
        Load("Load wide rows, 8 connections", "documents", document_columns, documents, 50, 8),
    ]


def create_queries(order_count: int) -> list[Query]:
    scan_count = max(1, 500_000 // order_count)
    join = "FROM buyers b JOIN orders o ON o.buyer_id = b.id"
    by_seller = "FROM orders WHERE seller_id = {seller}"
    hot_rows = "SELECT * FROM hot_orders WHERE buyer_id = 0 AND id"
    return [
        Query("Point read", "SELECT * FROM orders WHERE buyer_id = {buyer} AND id = 3", 2000),
        Query("200 keys", "SELECT * FROM buyers WHERE id IN ({buyers})", 300),
        Query("Prefix, 10 rows", "SELECT * FROM orders WHERE buyer_id = {buyer}", 1000),
        Query("Index range, 1,000 rows", f"SELECT * {by_seller}", 100),
        Query("Covering range", f"SELECT buyer_id, created {by_seller}", 300),
        Query("Scatter, LIMIT 20", f"SELECT * {by_seller} ORDER BY created DESC LIMIT 20", 1000),
        Query("Join, one buyer", f"SELECT b.name, o.total {join} WHERE b.id = {{buyer}}", 1000),
        Query("Join, all rows", f"SELECT b.country, SUM(o.total) {join} GROUP BY b.country", scan_count),
        Query("COUNT(*)", "SELECT COUNT(*) FROM orders", scan_count),
        Query("Filter", "SELECT id FROM orders WHERE total > 999.9 AND status = 'paid'", scan_count),
        Query("3 groups", "SELECT status, COUNT(*), SUM(total) FROM orders GROUP BY status", scan_count),
        Query("Group per buyer", "SELECT buyer_id, MAX(total) FROM orders GROUP BY buyer_id", scan_count),
        Query("Top 10", "SELECT * FROM orders ORDER BY total DESC, created LIMIT 10", scan_count),
        Query("Sort all", "SELECT total, created FROM orders ORDER BY total, created", scan_count),
        Query("All rows", "SELECT * FROM orders", scan_count),
        Query("All rows in key order", "SELECT * FROM orders ORDER BY buyer_id, id", scan_count),
        Query("One row of 16 KiB", "SELECT * FROM documents WHERE id = {document}", 1000),
        Query("All wide rows", "SELECT * FROM documents", scan_count),
        Query("Hot shard, point read, 16 connections", f"{hot_rows} = {{buyer}}", 32_000, 16),
        Query("Hot shard, 10 rows, 16 connections", f"{hot_rows} >= {{buyer}} ORDER BY id LIMIT 10", 16_000, 16),
        Query("Connect and read", "connect;\nSELECT name FROM buyers WHERE id = {buyer}", 200),
    ]
