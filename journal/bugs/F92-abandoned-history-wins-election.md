# F92: One node from an abandoned history erases or stops four verified replicas

Verdict: fixed. Test: `AbandonedHistoryTest.verifiedReplicasKeepTheirHistory`

Found by a model tester of the operator's commands. All nodes were restored from a first backup and took new writes. Then one node was restored from a second, later backup, and won the election.
If a forced recovery lay between the backups, the other four rebuilt as empty disks, and the new writes were lost. Otherwise they stopped with `CONFLICT`, and the runbook told the operator to delete them.

**Cause.** Raft takes a log with a higher last term to contain every committed entry. That holds within one history, and a restore of the whole shard starts a second one.

**Fix.** A granted vote carries the voter's last commit and its list of terms. If the candidate's log lacks that commit, and no operator has accepted the loss on that voter, the vote counts as
that of an empty disk: only in a quorum of all five, of which at most two may be such. The two replicas that can miss a real forced recovery still complete that quorum; three intact ones do not.
The list holds 32 terms. Where it does not reach back, an unverified candidate does not win against three verified voters, which can elect one of themselves.
The restored replica then stops with `CONFLICT`. The runbook now has the operator check that the shard serves from three other replicas before deleting one.

**Rejected by argument.** Refusing the vote blocks the election after a real forced recovery and a power loss, which needs the votes of the returning replicas.
Ignoring the restored replica's term would leave the shard in a lower recovery epoch than routers have seen from that replica, so they would not use it.

**What that cannot cover.** With fewer than three verified replicas, a history that was left more than 32 terms before the later backup is not recognized. `force-recovery` continues from the newest
log that it lists, which can be the abandoned one; the status and the runbook name that case. In the simulator, 2,000 cluster seeds passed with the change.

**Cost.** Vote responses grow by up to 33 entry ids (protocol 5). The restored node still causes one election, and passes on its recovery epoch, which releases retained snapshots.
With fewer than three verified replicas of one history, the shard can wait until an operator empties the nodes of the other.
