# C16: With over 65,536 transactions in doubt, commit outcomes accumulate

Verdict: fixed. Test: `ResolveReportsTest.reportConfirmsLaterCommitsHoweverManyAreInDoubt`

Found by reading, when outcome collection was written. It was never seen on real processes.

**Cause.** A shard's report ended before its 65,537th transaction in doubt, so it confirmed no later RESOLVE, and its peers kept those outcomes.

**Fix.** The report lists them all. An id takes 16 bytes, far less than its PREPARE in memory. Long reports are still not relayed.

Outcomes of format 1 still wait for a report of every shard. Only an upgrade from 711bf83 leaves any, and they hold back no other outcome, so they cannot accumulate.

**Cost.** A report has 1 MB per 65,536 transactions in doubt.
