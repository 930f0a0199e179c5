# X-sql: An indexed DATETIME equals a value with fractional seconds only in MySQL

Verdict: breaks no promise. Test: `MySqlDefectIT.cellgateGivesTheResultOfTheEquivalentStatement`

A model tester's lead: `created = '2026-03-01 00:00:00.5'` matched rows in MySQL and none in cellgate.

It repeats, and is a defect of MySQL 8.4.2. Its lookup in a secondary index rounds the value to the column's digits and does not check the condition again, so it returns the row of 00:00:01.
With `IGNORE INDEX`, with no index, or with the column as the primary key, MySQL finds no row either. Where MySQL gives two results, the manual promises that of the plainer statement.

4,080 generated statements combined `DATETIME`, `DATETIME(2)`, `TIMESTAMP` and `DATE` with three kinds of key, 17 comparisons and 20 constants. 60 were refused, and 218 differed: each an equality with one value on a secondary index.
`mysql-defects.txt` has two pairs. The manual said that cellgate's lookup rounds a string, which holds only for a `TIME` column; it now says so.
