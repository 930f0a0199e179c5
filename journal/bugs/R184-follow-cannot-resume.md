# R184: A restarted `backup --follow` fails at every start

Verdict: fixed. Test: `LogDecoderTest.resumesBetweenAPrepareWithoutWritesAndItsResolve`

Found by a model tester of the operator's tools, on real processes, and also in 7db1afcd. Under inserts whose foreign key's parent is on another shard, the first or second restart exited with "the PREPARE precedes the stream's cursor", and so did every later one. The archive stayed at that point.

**Cause.** The decoder drops a committed PREPARE without writes, so that does not hold the cursor back. Another transaction could then put the cursor between it and its RESOLVE, whose commit position was above the cursor's.

**Fix.** A RESOLVE without its PREPARE is skipped if an earlier process has already read it. That process would have kept the cursor before a PREPARE with writes. A new RESOLVE without a PREPARE is still an error.
Holding the cursor for such commits instead would not help the heads that are already stored. The tester's script resumed 8 of 8 times (one run).

**Cost.** None. 7db1afcd can still fail on such a head after a rollback.
