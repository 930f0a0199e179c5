# F148: Date arithmetic on a string, read as a number, gives the year

Verdict: fixed. Test: `ValuesIT.formWithAnotherTypeInMySqlIsRefused`

Found by a model tester of the SQL fixes; it is older than they are. `('2020-01-31' + INTERVAL 1 DAY) + 0` gave 2020, and 20200201 in MySQL. So did a `CAST` to `DECIMAL` or `DOUBLE`, and a comparison with a number found other rows.

**Cause.** The result is a string, and was converted by its numeric prefix. MySQL usually converts the date.

**Fix.** The conversion is error 1235, also in a branch of `IF`, `CASE` or `NULLIF`. A `CAST` to an integer and a direct use as a condition agreed, and are unchanged.
Converting the date would be wrong elsewhere: MySQL reads only the year of a grouped alias, and of the constant in `WHERE ('2020-01-31' + INTERVAL 1 DAY) + n > 20000000`.

Of 364 generated statements on real processes, 174 wrong results became error 1235, and none became wrong. [One still differs](X-sql-unix-timestamp-of-nullif.md).

**Cost.** 32 of them agreed and are now refused, among them the forms that read the year and `WHERE IF(c, s + INTERVAL 1 DAY, '5')`.
