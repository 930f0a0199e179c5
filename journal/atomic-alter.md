# An atomic ALTER TABLE with an index build

**Problem.** A build is several transactions. The other clauses committed with the first, so a failed or killed build left them applied, and
`DROP KEY u, ADD UNIQUE KEY u (...)` had to be refused. The options were compared by reasoning; none was timed.

| Option | Why not |
|---|---|
| Undo the clauses after a failure | Clients have already written to the new column, or used the new name. A dropped index's entries are gone |
| Refuse other clauses beside a new index | `ADD COLUMN x, ADD INDEX (x)` is what migration tools send |
| Store the whole future definition, and block other DDL on the table | A crashed router would block DDL, and `DROP INDEX` could not end a build |
| **Add only the indexes; apply the statement again in the last transaction** | Chosen |

- It works because no supported clause changes the key of an existing value, and a new column has one value in all existing rows. A staged index
  therefore carries that constant itself, and other DDL can add columns meanwhile.
- The second application runs on the table as it then is, so the statement takes effect at one point. If its keys would now have other columns, it fails with 1317.
- `DEFAULT CURRENT_TIMESTAMP` gives another value the second time. The column takes the value that was indexed.

## "at row N" of an UPDATE

MySQL counts the rows that it examines, matching or not, in the order of its plan. One shard now counts the same way. With several shards the exact
rank needs a second scan or every examined key in the router, for each statement with a rounding note. The message omits the number instead of giving a wrong one.
