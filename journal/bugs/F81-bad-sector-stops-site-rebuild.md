# F81: One bad sector on the preferred primary stops the rebuild of a site

Verdict: fixed. Test: `MediaErrorElectionIT.reopenedReplicaIsPrimaryOnlyIfNoOtherCanBe`

Found by a model tester of the [fix for storage outages](X-recovery-storage-outage-empties-shard.md). Two replicas of a shard of 820 MB returned empty, and one sector of the primary returned EIO.
The primary stopped in each state transfer, reopened and won the next election: up to 40 terms, write outages of up to 52 s, and no rebuild within 150 s. No row was lost.

**Cause.** A reopened replica kept no record of its error. It had the first rank in elections, and a failback to it restarted the transfers.

**Fix.** A replica that is reopened after a media error is ineligible, as a drained one is, but serves reads. It still votes and can win an election, and then hands the role to an eligible follower if one is caught up.
Every 10 s its node asks whether three others run with data. From then on it is eligible, since another error would rebuild it. No quorum rule changed.
The reproduction now takes two elections, with 1 shard and with 3. The first was rebuilt in 60 s with no write outage above 3 s; the second had one of 7 s.

**Rejected on paper.** Ineligibility until a restart would leave all five replicas ineligible after a storage outage, so that no drain could finish. A fixed period fails for a shard whose transfer takes longer.

**Cost.** If only three replicas run and all were reopened, elections start 400 ms later, and the primary cannot be moved, until a fourth runs with data. A restart of the process forgets the error, until it recurs.
A failback to a healthy replica still restarts running transfers.
