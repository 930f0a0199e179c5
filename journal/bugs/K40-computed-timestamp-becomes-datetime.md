# K40: CREATE TABLE ... SELECT stores a computed TIMESTAMP as a local DATETIME

Verdict: fixed. Test: `time_zones.txt`

Found by a model that read the manual. With `time_zone = '+02:00'`, `CREATE TABLE c SELECT COALESCE(opened, closed)` made a `DATETIME`, so a reader in UTC got a time two hours later than in MySQL.

**Cause.** Outside UTC, a `TIMESTAMP` becomes a local `DATETIME` where it is an operand, and the new table took that type.

**Fix.** The columns come from a plan of the same query in UTC. The insert converts the local values back, which is exact because a session's offset is fixed.
Marking such expressions in the binder would have missed derived tables, whose columns must stay local.

**Not changed.** Computed strings and numbers get wider types than in MySQL, as the manual says. They hold the same values. A derived length that is shorter than MySQL's would refuse later writes.

**Cost.** Outside UTC, the query is planned once more.
