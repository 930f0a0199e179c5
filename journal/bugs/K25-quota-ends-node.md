# K25: A node exits when it exceeds a disk quota

Verdict: open. Test: `EngineErrorsTest.writesResumeAfterAFlushHasExceededAQuota` (expected to fail)

Known issue: A node exits when it exceeds a disk quota, and keeps its data. Give it a volume of its own instead.

Found by a model, by reading [C20](C20-translated-errno.md). The test fails one flush with ELOOP, which stands for EDQUOT, and removes the cause. The next write still gets the flush's error. No real quota was tested.

**Cause.** RocksDB resumes by itself only after ENOSPC, and its Java API has no `Resume`. Only a new open clears the error.

**Failed attempt.** With `paranoid_checks` off, RocksDB keeps no background error. A flush that cannot succeed then never returns: `failedFlushAndLaterWritesAreTranslated` hung for 10 minutes, so a bad disk would stall its replica instead of starting a rebuild.

**Two related limits, not tried.** A start needs 4 MiB, one log segment, and says so. A disk that fills between a copy's last flush and its switch keeps the import permit until it has space
([X-nodes](X-nodes-transfer-fails-in-last-flush.md)).
