# Writes with a query as their source

**Problem.** `INSERT ... SELECT`, and `UPDATE` and `DELETE` with joins or subqueries, read rows of one shard to write rows of another. The options were compared by reasoning.

| Option | Why not |
|---|---|
| Run the join in the write's program on each shard | Works only for joins on the shard key |
| Write each page of the source as it arrives | The statement can read its own writes, as in `INSERT INTO t SELECT ... FROM t` |
| **Read the whole source with the SELECT operators, then write by primary key** | Chosen. The source must fit the statement's memory |

The source is read with InnoDB's lock modes, so the rows cannot change between the two phases. `WriteLockingIT` tests which writers wait.
