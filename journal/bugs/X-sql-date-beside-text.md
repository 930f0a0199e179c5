# X: A DATE column equals text with a time of day only in MySQL

Verdict: breaks no promise. Test: `mysql-defects.txt`

A model tester of clients saw that `due = received` matched `2026-03-01` with the text `2026-03-01 10:00:00` in MySQL 8.4.2, and not in cellgate.

MySQL contradicts itself. A `SELECT` with `=`, `<` or `<=>` casts the text to a `DATE` if neither side is constant. `BETWEEN`, `IN`, `CASE`, a constant or a scalar subquery keep the time.
So do `UPDATE` and `DELETE`: `SELECT ... WHERE due < received` found no row, and `DELETE ... WHERE due < received` deleted one. cellgate keeps the time everywhere, and docs/sql-differences.md says so.

Another lead of that kind needs no fix: `ROW_NUMBER() OVER ()` over `GROUP BY e WITH ROLLUP` numbers an `ENUM` by index, and MySQL by text. A window without `ORDER BY` requires no order, and with one both agree.
