# R213: `force-recovery` takes a shorter log of a later term for the source of a gap

Verdict: fixed. Test: `RecoveryPlanTest.shorterLogOfALaterTermFillsNoGap`, `RecoveryPlanTest.shorterLogOfALaterTermStillFillsAnEarlierGap`

A model tester of recovery found it by reading, and both tests show it. It was not produced on real processes or in the simulator.
The gap must end at an entry that only a later term committed, and a survivor must still have an uncommitted entry of a term between those two.
By reading, the replica with the gap would be elected and the command would fail. No wrong entry can fill the gap, since `Consensus.canFillGap` compares its end.

**Cause.** `RecoveryPlan` compared the end of a gap with the other logs by term, and by index only within one term.

**Fix.** A source must reach both the term and the index. The request names an entry below the end of each gap that has no source, and at or above the others.

**Rejected by argument.** Skipping only through an entry of the primary's term: after a reboot of all nodes, that term's first commit can need the skip.
Requiring that the source has committed the entry would discard entries whose history does exist.

**Cost.** None. The status lists no terms, so an uncommitted tail that also reaches the gap's index still counts; see [the leads](../leads.md).
