# X-nodes: A locking scan follows ascending inserts, and a retry is the youngest transaction

Verdict: breaks no promise.

Both were found by a model's reading of the lock fixes.

**At `REPEATABLE READ`,** a scan waits for each uncommitted insert in its range, and new ones arrive ahead of it. InnoDB does the same. Beside 24 connections that each held an ascending insert for 200 ms, a `FOR UPDATE` on MySQL 8.4 ended only
when they stopped, after 12.1 s. On cellgate it took 9.2 s. The wait ends at the lock timeout, with 1205. Locking the gap ahead would block inserts beyond a `LIMIT` until the transaction ends.

**A statement that the router retries** is a new transaction, and so the likeliest victim of the next deadlock. The promises are that the youngest gets 1213, and at most 8 retries. The oldest transaction still makes progress, and MySQL
would have reported the first deadlock. This was decided by reading.
