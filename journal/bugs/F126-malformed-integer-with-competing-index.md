# F126: Malformed text for an integer finds other rows than in MySQL when indexes compete

Verdict: open. Test: `OpenDifferenceIT.malformedParameterBesideCompetingIndexAgrees`

Known issue: if a prepared statement compares an indexed integer column with text that is no number, such as `1.9.3` or a UUID, and another index could serve it too, it can match other rows than MySQL. A reused `UPDATE` or `DELETE` with such text can succeed where MySQL gives 1292. Pass only numbers for integer columns.

Found by a model tester of the fix of F104, which caused it. Of 2,520 executions in one run, that fix corrected 544 and broke 45. `author = ? AND id IN (2, 3, 4)` with `1.9.3` finds author 2, and MySQL no row.
34 of the 45 are the missing 1292, for `1e999999-...` after other UUIDs; that form has no test.

**Cause, by reading.** MySQL rounds such text only in a lookup of that column's index. `IntegerLookups` assumes that it chooses this index.

**Attempt.** [malformed-integers.patch](../alternatives/malformed-integers.patch), against 9fd846e0, models competing indexes and raises the missing 1292. Of the 2,520 executions, different answers fell from 123 to 72,
but 32 writes that MySQL accepts newly got 1292. It is not applied: the cause of those errors is unknown, and neither the full suite nor a second tester ran it. F104's fix stays, since it corrects more than it breaks.
