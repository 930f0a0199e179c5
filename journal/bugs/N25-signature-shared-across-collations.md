# N25: A prepared statement takes its parameters' collation from another connection

Verdict: fixed. Test: `ValuesIT.parameterTypesDoNotDependOnAnotherConnection`

Found by a model tester of SQL. `? = 'all'` was false for `'ALL'` after a `utf8mb4_bin` connection had prepared the same text.

**Cause.** The derived types were cached for all connections by the catalog's generation alone, although they depend on the connection's collation, and in
`? + @x` on its variables.

**Fix.** A statement keeps one signature for each collation, and none if it reads a variable.

**Cost.** A prepared statement that reads a variable is planned twice for each execution instead of once.
