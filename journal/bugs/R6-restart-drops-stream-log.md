# R6: A rolling restart while `backup --follow` is stopped leaves a gap in the archive

Verdict: fixed. Test: `LogRetentionTest.readerLeaseOutlastsARollingRestart`, `restartKeepsTheRenewalAndExpiryOfAReaderLease`, `otherReadersDoNotEvictTheLeaseOfAStoppedReader`

Found by reading (K39), and reproduced by a model tester of consensus. The resumed `--follow` started a new stream, and no backup covered the point before a wrong `DELETE`.

**Cause.** The stream's lease was only in each replica's memory. A restarted node deleted the archived log that the lease had kept, and its backup lag metric disappeared.

**Fix.** `ReaderLeases` stores a node's leases beside its log, and loads them before any replica starts. A new lease is written at once, and a renewal within 5 s; an outdated one only retains more.
The expiry is a position, so it outlasts a reboot. A 17th reader used to evict the least recently renewed lease, which is that of the stopped reader. The two oldest leases are now merged.

**What remains.** A replica that is rebuilt or moved starts without the older log, so the stream needs one replica of each shard that was not. Release 7db1afcd stores no lease, so `--follow` must run during the upgrade from it.

**Cost.** Two new files, `state/log/leases-0` and `leases-1`, and one small synced write in 5 s while a stream runs. Release 7db1afcd ignores them, so they need no cluster version.
