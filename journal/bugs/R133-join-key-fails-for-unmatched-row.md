# R133: A join on <=> or OR fails for a row that never reaches the operand

Verdict: fixed. Test: `reports.txt`

Found by a model tester of queries. `ON o.id = e.order_id AND o.total <=> e.body->>'$.total'` was error 3141 if an unmatched row had no JSON, and a later operand of an `OR` gave error 1690. The fix of R67 caused it; no release has it.

**Cause.** These equalities became hash keys, and a key is computed for every row of its side.

**Fix.** `JoinEqualities` takes a `<=>`, or an equality in an `OR`, only if it compares two columns, or if the join has no other key and evaluates it first.

**Cost.** A join such as `ON a.id = b.id OR LOWER(a.email) = LOWER(b.email)` compares every pair of rows again, as in the release.

**Left.** A conjunct with `=` is still a key that is computed for every row (R100).
