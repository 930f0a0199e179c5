# X-sql: NULLIF of a date is its year as a number, in another collation of the connection

Verdict: fixed. Test: `ValuesIT.cellgateGivesTheExpectedValues`

Found by a model that ran the differential test [without its exclusions](T5-differential-test-loosened.md). After `SET NAMES utf8mb4 COLLATE utf8mb4_general_ci`, `NULLIF(due, other) + 0` was 2024, and is 20240131000000 in MySQL.

**Cause.** A `CASE` that is read as a number converts its chosen branch. The connection's collation wrapped the `CASE` in a conversion, so its text was parsed instead.

**Fix.** A conversion to a number skips that wrapper, for every `CASE`, `IF` and `NULLIF`.

**Cost.** None.
