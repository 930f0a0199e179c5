# R152: JSON_TABLE drops an offset or zone after a time without seconds

Verdict: fixed. Test: `time_zones.txt`

Found by a model tester of the fix of [R24](R24-json-table-utc-timestamp.md). `"2026-03-01 10:00 +02:00"` in a `DATETIME` column was 10:00:00, and is NULL in MySQL.

**Cause.** R24's rule came from eighteen texts, none of which had a space after the hour or the minute.

**Fix.** `Temporals.removeSuffix` keeps such a suffix, so that `ON ERROR` applies.

**Cost.** None.
