# R221: A wall clock that is corrected after the peer's gain gives no veto

Verdict: fixed. Test: `RevertedMachineTest.suspendedPeersDoNotRefuteAWallClockStepThatAPeerHasConfirmed`, whose second case loses a commit without the fix

Found by a model tester of the core, on real processes, in two of two runs. It was a hole in [R203](R203-suspended-peers-refute-revert.md)'s veto, and no regression.
A reverted node reached a running peer, and its wall clock was corrected just afterwards, which is the usual order on a virtual machine. Two suspended peers then refuted its alarm, and an acknowledged row was lost.

**Cause.** Only a step that preceded the gain made a proof.

**Fix.** An alarm remembers that it spans a gain, and a later forward step of the wall clock makes it a proof. That is decided for each replica, so a correction that comes after a replica has caught up costs it only a pause, as before.

**What remains** is R203's: the suspended peers answer before the correction, or there is none. The tester lost the row that way too. The position clock's jump cannot replace the wall clock's step, since one peer with a faulty clock causes both the jump and the gain.
By reading, a step that comes just as an earlier alarm ends can be confirmed for only 2 s. Such a proof is also not reported to peers, so they can still count this machine as a refuter.
