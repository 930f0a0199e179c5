# F14: MySQL's dump of a table with a histogram does not load

Verdict: fixed. Test: `DumpHistogramTest.onlyHistogramStatementOfDumpIsIgnored`

Found by a model tester of the operator's tools. The load stopped with 1235, and later tables were missing.

## Cause

`mysqldump` writes `ANALYZE TABLE ... UPDATE HISTOGRAM ON ... WITH n BUCKETS` by default, and every `ANALYZE` was refused.

## Fix

That one form is ignored, like a dump's `GTID_PURGED`. No plan uses statistics, so no result changes.

## Cost

It returns an OK packet, where MySQL returns a status row, and it does not commit.
