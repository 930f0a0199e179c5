# B17: An ALTER TABLE whose index build fails keeps its other clauses

Verdict: fixed. Test: `IndexBuildTest.appliesNoClauseOfCancelledStatement`

Found by a model's trial as a new user, and then documented as an exception to "an error means no effect".

**Cause.** A build is several transactions, and the other clauses committed with the first.

**Fix.** The first transaction validates the statement and adds only its indexes. The last one applies all clauses to the table as it then is, and the new indexes take over
the entries. No supported clause changes the key of an existing value, and a new column has one value in all rows, which the *staged* index carries itself.
`DEFAULT CURRENT_TIMESTAMP` takes the value that was indexed. If other DDL has meanwhile moved a name that the statement uses, it fails with 1317.

| Rejected | Why |
|---|---|
| Undo the clauses after a failure | Clients have already written to the new column, and a dropped index's entries are gone |
| Refuse other clauses beside a new index | `ADD COLUMN x, ADD INDEX (x)` is what migration tools send |

A unique key beside other clauses is still refused with 1235.

**Cost.** The clauses take effect when the statement ends, as in MySQL. While an index on a new column is built, its table's definition is stored in format 3.
