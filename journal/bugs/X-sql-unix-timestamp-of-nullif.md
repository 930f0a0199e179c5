# X-sql: UNIX_TIMESTAMP of NULLIF of date arithmetic keeps fractional seconds

Verdict: open. Test: `OpenDifferenceIT.unixTimestampOfNullIfOfDateArithmeticAgrees`

Known issue: `UNIX_TIMESTAMP(NULLIF(s + INTERVAL 1 DAY, ...))` keeps the fractional seconds of a string `s`, where MySQL rounds them. Add `ROUND` if you need whole seconds.

Found by the model that fixed [F148](F148-date-arithmetic-on-text-as-number.md), in one of 364 generated statements: 1612173600.700000, and 1612173601.000000 in MySQL. It also differs before that fix, and agrees without `NULLIF`.
The cause was not investigated, and no fix was tried.
