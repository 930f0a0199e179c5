# X-sql: UNIX_TIMESTAMP of NULLIF of date arithmetic keeps fractional seconds

Verdict: fixed. Test: `MySqlDefectIT.cellgateGivesTheResultOfTheEquivalentStatement`

As first reported: `UNIX_TIMESTAMP(NULLIF(s + INTERVAL 1 DAY, ...))` keeps the fractional seconds of a string `s`, where MySQL rounds them. Add `ROUND` if you need whole seconds.

Found by the model that fixed [F148](F148-date-arithmetic-on-text-as-number.md), in one of 364 generated statements: 1612173600.700000, and 1612173601.000000 in MySQL. It also differs before that fix, and agrees without `NULLIF`.
The cause was not investigated, and no fix was tried.

## Resolution

The difference was wider. MySQL's results are those of reading every `NULLIF` as an integer when it needs a date: `DATE(NULLIF(s, ''))` is `NULL` for valid text, and 23:59:59.7 in a `DATETIME(6)` becomes the next day.
So is a comparison with a date column. That is a defect of MySQL: cellgate gives MySQL's result for `IF(a = b, NULL, a)`, and the manual says so.

**Failed attempt.** Refusing these forms with 1235 failed `DATE(NULLIF(s, ''))`, which applications send, and `DATE(NULLIF(datetime6, ...))`, on which both servers agree except in the last half second of a day. It was undone.
