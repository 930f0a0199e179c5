# R173: After a clean stop during a site loss, a replica does not count without its witnesses

Verdict: fixed. Test: `RestartDuringSiteLossTest.sitesThatStopInTurnRestartWithoutTheLastOne`

The stop records are [deleted](../clean-reboots.md#deletion), so no replica waits for a witness. The rest of this file describes release 1750bcff.

Found by a model tester of the fix of [B2](B2-reboot-during-site-loss.md), which caused it. The sites a, c and b were stopped 5 s apart, and only a and c started again. The shard had no primary; release 7db1afcd serves.

**Cause.** The replica in site c took site a for lost, and stored a stop record. Its rollback-detection record then verifies it only after a witness has answered, and both were in site b.

**Fix.** A site counts as lost only after 30 s. Witnesses confirm a record for 10 minutes, so after 11 minutes the replica counts without them. Its status names them.

**Why the wait remains.** Witnesses that hear nothing cannot tell a replica that is rebooting from one that commits with the other two and is then restored to an image of its stop.
While they would confirm the first, the second must not count. Without the stop record, any reboot during a site loss stops shards until the site returns, which is the more likely fault and has no bound.

**Cost.** A reboot must end within 10 minutes, and begin at least 30 s after the site's loss.
