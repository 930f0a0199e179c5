# R163: `restore --to-time` includes later writes if `backup --follow` was paused across a restart

Verdict: fixed. Test: `LogDecoderTest.restartWithoutLostTimeIsInexactUnlessItIsReadAtOnce`

Found by a model tester of the operator's tools, on real processes. A restore to a time 10 s before a `DELETE` had none of the 40 rows.

**Cause.** The paused command's clock ran on while the cluster's stood still. Its first request made the cluster's clock jump over the downtime, so the writes between the restart and that jump were dated too early. A router that was cut off has the same effect.

**Fix.** If all shards were between two terms at one position, and the stream reads that over 4 s late with no time lost, it records the times from there to the present as inexact. `restore --to-time` refuses those, as for [K13](K13-time-after-cluster-restart.md).
The tester's reproduction now gets that refusal. Keeping the command from raising the nodes' clocks would not cover the router.

**Cost.** The stream cannot tell this from simultaneous elections, or from a restart that a router outlasted. Those times are refused too if `--follow` was stopped then. With one shard, that is any election.
