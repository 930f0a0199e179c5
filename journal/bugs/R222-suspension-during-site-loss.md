# R222: During a site loss, a suspension of one survivor stops its shards until the site returns

Verdict: partly fixed. Tests: `SpareVoterTest.shardWritesThroughASiteLossAndAFurtherFault`; `UndetectableFaultTest.shardSurvivesASuspensionBeforeItsSpareVotes` is expected to fail

A [spare voter](../spare-voter.md) ends both triggers from 15 s after the site loss. The rest of this file holds until then.

Found by a model tester of the core, on real processes. With site c killed, one follower was suspended for 2 s. No write succeeded in 45 s, in two of two runs, and in one of 7db1afcd. After a `SIGSTOP` of 2 s with running clocks, writes resumed. No data is lost.

**Cause.** The primary loses its quorum meanwhile. The follower has really missed time, so no peer refutes its alarm, and only a primary could verify it.

**A second trigger.** One survivor reboots cleanly, and another's wall clock steps by 2 s meanwhile: two of two runs. The refutation needs the rebooted peer, whose clock is new. So the witness stays unverified, and does not confirm the [clean stop](../clean-reboots.md).

**No fix was built.** A resumed process cannot tell a suspension from a revert with its memory ([reverted-machines.md](../reverted-machines.md)). In the time that it missed, it may have acknowledged a write with the two lost replicas, as in [B2](B2-reboot-during-site-loss.md).
Witnesses could narrow that, as they do for a clean stop. But their argument starts from a record that the replica wrote as it stopped, and a suspension gives no notice. A wrong rule there would lose writes, and the bug loses none.

The status says "has restarted and is unverified" of the suspended replica, although it did not restart. Its log names the suspension.
