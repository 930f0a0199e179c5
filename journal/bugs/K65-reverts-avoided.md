# K65: The fault generators avoid reverts that are no limits

Verdict: partly fixed. Test: `RevertedPrimaryTest.revertIntoAnEndedTermLosesNoWrite`, `followerThatIsPausedDuringARevertJoinsTheCommittedBranch`, `twoHoldersKeepAWriteAfterTheThirdIsRestored`

Found by a model that read the history of the tests. No test reverted a primary across a change of term, or while a paused follower had unread appends.

**Fix.** Seven scripted cases do both, with delays of 0 to 3 s. All passed with no change to the system: every replica keeps the acknowledged writes, and none is rebuilt.

**What stays.** The generators still avoid these cases, so no seed combines them with other faults. The exemptions of a reverted replica's lease and closed positions belong to [L1](L1-undetected-revert.md).
`PrimaryReverter` still overlooks a replica that was just removed, which can let a seed meet L1.
