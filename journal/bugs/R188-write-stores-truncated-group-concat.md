# R188: A write stores a truncated GROUP_CONCAT

Verdict: partly fixed: the fix has an open regression. Test: `joined_writes.txt`; expected to fail: `OpenDifferenceIT.writeThatDiscardsATruncatedGroupAgrees`

Found by a model tester of clients; 7db1afcd has it too. `UPDATE summary SET ids = (SELECT GROUP_CONCAT(id) ...)` stored 1,024 bytes, 146 of 300 ids and part of the next. MySQL gives 1260 and changes nothing.

**Cause.** `Warning.STRICT_CODES` lacked 1260, so the truncation stayed a warning.

**Fix.** It has that code. The other warnings that the code raises and that list lacks are no errors in MySQL either: deprecations, a duplicate index and the complement of a cast.

**Damage.** Such a value is as long as `group_concat_max_len`, or up to three bytes shorter.

**Cost.** A write fails if its plan computes a truncated group, even one that it then discards, and in any `sql_mode`. A model tester of the fix showed six such writes that MySQL and 7db1afcd run:
with `ORDER BY` in the call, MySQL truncates only a value that is read. The fix stays, since a stored truncation is worse than a refusal.

**Attempt.** [`truncate-group-concat-when-read.patch`](../alternatives/truncate-group-concat-when-read.patch) truncates in a new operator around the aggregate. Four of the six forms then ran; a subquery in an untaken `IF` branch and a filter on a grouped view still got 1260.
A query that read the value three times got three warnings instead of one, with a wrong row number. Nodes of 7db1afcd also lack the operator. It was not kept.
