# R180: `restore --to-time` includes later writes if the cluster's clock jumps after an observed restart

Verdict: fixed. Test: `LogDecoderTest.clockJumpIsInexactWithoutATermChange`

Found by a model tester of backups, on real processes, as a variant that [R163](R163-clock-jump-misdates-changes.md)'s fix missed. A router was paused across a reboot of all nodes, and resumed while `backup --follow` was stopped. A restore to 3 s before an `UPDATE` had that update.

**Cause.** The router's clock made the cluster's jump over the downtime, and no term ended. The stream tested only for time that the cluster's clock had lost, so it dated the writes before the jump too early. If a term ended after the jump, it dated them in the future.

**Fix.** If the cluster's clock has gained over 1 s on the wall clock since the previous batch, the stream dates the batch by the present clock, and records the times up to the present as inexact. That range starts before the previous batch by the length of the jump,
because a restore computes the position of an idle time from the next segment. The tester's reproduction now gets the refusal. The unit test covers only the detection; the range's start and the dates in the future were fixed by reading.

**Cost.** Times around a backward step of the `backup` machine's clock are refused too.
