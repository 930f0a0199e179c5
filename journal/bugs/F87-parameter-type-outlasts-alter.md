# F87: An earlier parameter's type outlasts ALTER TABLE

Verdict: fixed. Test: `ParameterHistoryTest`

Found by a model tester of clients and connectors. A prepared `WHERE code = ?` on a `VARCHAR` column ran once with an integer. After `ALTER TABLE`, `"SPRING"` also matched `STAFF`,
since both were still compared as numbers. MySQL returns only `SPRING`.

**Cause.** `ParameterHistory` kept an execution's types while the derived types were unchanged. MySQL prepares again after any change of a table of the statement.

**Fix.** The history records the versions of the statement's tables, and is dropped when one differs. Without a change, the earlier type lasts, as in MySQL.

**Cost.** A statement with such a history compares its table versions at each execution. Not measured.
