# What five replicas cannot survive

This is what remains of [L1](bugs/L1-undetected-revert.md), [L2](bugs/L2-three-restored-replicas.md) and [X-identity](bugs/X-identity-clone-of-running-machine.md) with [chained checksums](chained-checksums.md).

| Remainder | Expected-failure test |
|---|---|
| L1: a write on only two others is lost, if the reverted machine elects with the two that missed it | `UndetectableFaultTest.brieflyRevertedReplicaLosesNoWrite` |
| L1: the reverted primary, and a follower that missed a write, close a position above it, so reads there miss it | `RevertedPrimaryTest.laggingFollowerClosesNoPositionAboveAForgottenWrite` |
| X-identity: as L1, with the original still running | `UndetectableFaultTest.cloneOfARunningMachineLosesNoWrite` |
| L2: all holders of a write are restored | `UndetectableFaultTest.threeRestoredDisksLoseNoWrite` |

## Why no rule helps

A site loss leaves three replicas. So A, B and C must commit without D and E, and C, D and E must elect without A and B. Only C connects the two quorums.

- **L1, X-identity.** Revert or clone C to before a write of A, B and C. C, D and E then have the same memory, disks, clocks and messages as after a site loss with no such write, where they must elect.
- **Closed positions.** A reverted primary and a lagging follower have the same inputs as an idle primary and its follower. Only a holder of the write knows better, and it may be in another site. The reverted primary likewise regains its lease, and forgets the snapshots that it served.
- **L2.** The five disks equal those of a shard that stopped before the write. No copy is left to keep.

A holder whose disk is restored or emptied before the fork is found is unverified, so it completes no quorum for the other branch and accepts no closed position.
The two other holders keep the write, but the shard can stop until an operator chooses a branch.

A fork is also missed if the reverted side purges its log past the fork before a holder of the other branch returns, which then gets a snapshot. That branch was on at most two other replicas.

## Rejected fixes

The shares of stopped shards were enumerated over the placement, for 2 and 4 nodes per site. The other costs are reasoned.

| Fix | Ends | Cost |
|---|---|---|
| Commit on four of five | Lost writes of L1, X-identity, and three restores | Losing a site with two replicas stops the shard's writes |
| Elect with four of five | Lost writes of L1 and X-identity in elections, not a reverted primary's second branch | No election after such a site loss |
| A sixth, log-only member, with quorums of four | Lost writes by one reverted machine | A third more traffic between sites. A node down and then a site lost stops 100% and 50% of shards, against 50% and 25%. Closed positions and L2 remain |
| Six full replicas that shrink to four after a site loss | The same | Also 20% more disk and apply work, and an estimated 3,500 lines |
| A durable set of in-sync replicas | Nothing here: C forgets that D and E were excluded | Blocks quorums that work today |
| Peers remember each other's sequence numbers | Nothing more than the clock readings that they echo: only A and B know C's | None |
| A counter outside the machine, as in a TPM or a hypervisor's generation id | L1 and X-identity, where it exists | Depends on the platform, and a counter adds an external write to each acknowledgement |
| Closed positions wait for a quorum | The wrong answer, only for writes on three others | Every cut is a round trip between sites older, so a read with a fresh token waits for one |
| Each read asks a quorum | The same | Reads leave their site |
| A lower clock tolerance than 1 s | Nothing: a revert can be shorter than a round trip | False alarms |
| A continuous archive of the log | L2, if commits wait for it | It is a sixth copy |
