# R49: ROLLUP sorts an ENUM by member index

Verdict: fixed. Test: `reports.txt`

Found by a model tester of queries. `GROUP BY status WITH ROLLUP ORDER BY status` gave the members' order, and MySQL that of their text.

**Cause.** The key kept its type. In MySQL it is text in a temporary table, although `status + 0` still gives the index.

**Fix.** The key is text in sort keys, window keys and the columns of a derived table.
A recursive common table had the same mistake: an `ENUM` of its anchor is now a `VARCHAR`, so another string in a step is no longer error 1265.

**Cost.** None.
