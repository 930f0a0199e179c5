# F149: The fixes of F126 and F138 refuse statements that agreed with MySQL

Verdict: partly fixed. Test: `OpenDifferenceIT.malformedIdOrNonLeadingIndexColumnAgrees`

Known issue: `id = ? OR uuid = ?` with a UUID for the integer `id` is error 1235 for about 4% of UUIDs in an inner join, or if `uuid` is only a non-leading index column; pass `NULL` for `id` instead.

Found by a model tester of the fixes of [F126](F126-malformed-integer-with-competing-index.md) and [F138](F138-cast-of-coalesced-date.md). Each lookup was refused for 10 and 13 of 300 random UUIDs in two runs.

| Statement | Cause | State |
|---|---|---|
| `ANY_VALUE(COALESCE(date, datetime))` as a condition | It was refused like arithmetic, although its truth value does not depend on the digits of a time | Fixed in `Coercions.convertCondition`, with a case in `values.txt`. The tester's 4 statements agree again, and F138's 6,904 have no new difference |
| The lookup in an inner join | `IntegerLookups` counts the join equality as a competing condition | The refusal is needed. For `575e77ca-1234`, MySQL finds id 575 if the joined table has one row, and no row if it has 900 |
| The lookup with `KEY (tenant, uuid)` | `IntegerLookups` counts a non-leading column as indexed | Open |
| `DISTINCT` sorted by the `CAST` | `convertDateChoice` rewrites the operand, which then equals no select item | Fixed: `QueryBlock` also compares the operand with each rewritten select item. `OpenDifferenceIT.distinctAnyValueSortedByItsCastAgrees` |

**Failed attempt.** Assuming a table scan for an `OR` of several columns, if one is in no index whose first column has a condition, made 16 more of F126's 12,441 cases agree and none wrong.
But of 2,520 refused statements aimed at that rule, 1,086 agreed and 48 returned other rows than MySQL, such as `id = ? OR code = ?` with `KEY (tenant, code)`. It was reverted.

**Second attempt.** [`scan-unless-covering-index.patch`](../alternatives/scan-unless-covering-index.patch) assumes a scan unless the index has all columns of the table, and the test then passes.
Of 1,296 queries on `KEY (tenant, uuid)`, with 3 or 900 rows, 528 agreed, 672 were still refused, and 96 had MySQL's rows but differed in warning 1292. Whether those 96 differ without the patch was not measured.
It was not kept: that warning fails a write, and neither writes nor the first attempt's 48 wrong results were compared.
