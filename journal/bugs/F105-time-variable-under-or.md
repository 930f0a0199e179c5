# F105: An optional `TIME` filter with a variable matches rows that MySQL does not

Verdict: fixed. Test: `ValuesIT.cellgateGivesTheExpectedValues`

Found by a model tester of [those fixes](X-sql-values-of-seeds.md). `LEFT JOIN slots s ON s.id = o.id AND (@t IS NULL OR s.t = @t)` with `'10:00'` matched 250 rows, and none in MySQL or b7c6b2fb.
Of 2,500 generated statements, 1a39b9fa fixed 23, made 21 wrong and refused 33.

**Cause.** `TimeLookups` descended through `OR` and `NOT`, and assumed a lookup in the `TIME` index where MySQL compares text.

**Fix.** That change is undone, and none of the 10,000 generated `TIME` statements differs from b7c6b2fb. Limiting it to one table would not do, since such statements were also wrong or refused.

**Cost.** `NOT t <> @v` and `t = @v OR @v IS NULL` are open again in W9, each with an expected failure.
