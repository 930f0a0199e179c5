# R24: JSON_TABLE returns NULL for a timestamp that ends in Z

Verdict: fixed. Tests: `time_zones.txt`, `differences.txt`

Found by a model tester of queries. `"2026-03-01T10:00:00Z"` in a `DATETIME` column was NULL, so a report by date lost every row.

**Cause.** The strict conversion rejected the suffix, and `NULL ON ERROR` hid that.

**Fix.** `JsonTableColumn` drops a suffix that starts with a letter or a space, and applies an offset in the session's zone. Eighteen texts on MySQL 8.4.2 gave that rule: `Z` is ignored and not taken for UTC, and `+0200` is an error.
MySQL reads the year of an ISO timestamp as a `TIME` (00:20:26), so such text for a `TIME` is error 1235. A JSON `null` is now NULL in a `JSON` column too, and strings have the connection's collation.

**Left.** `""` in a `DOUBLE` column is NULL, and 0 in MySQL, which gives NULL for the other numeric types.

**Cost.** None.
