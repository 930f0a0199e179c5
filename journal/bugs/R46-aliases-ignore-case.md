# R46: Table aliases ignore case

Verdict: fixed. Tests: `reports.txt`, `differences.txt`

Found by a model tester of queries. In `(SELECT COUNT(*) FROM orders O WHERE O.buyer_id = o.buyer_id)`, both names meant the inner table. A join of `o` and `O` was error 1066.

**Cause.** `BoundTable` compared aliases without case.

**Fix.** An exact match in any enclosing scope comes first, also in locking clauses and writes. Only without one is case ignored, because stored views and programs of earlier releases can rely on that.

**Cost.** A stored view with such a subquery now has MySQL's result.
