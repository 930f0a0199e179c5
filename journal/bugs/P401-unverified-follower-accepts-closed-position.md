# P401: An unverified follower accepts a reverted primary's closed position

Verdict: fixed. Test: `RevertedPrimaryTest.restoredFollowerClosesNoPositionAboveAForgottenWrite`

Found by simulator seeds 10422 and 28678 on 28e42ed3, which failed `SinglePrimary`. A primary was reverted with its memory, and 20 to 30 ms later a follower lost its disk.

**Cause.** A follower refuses a closed position that its own entries contradict. This one had lost them, and kept a position above entries that the shard then committed.

**Fix.** A replica adopts closed positions only while it is verified. That takes a commit, which the reverted primary cannot make without a holder of the forgotten entries.

**Cost.** None: an unverified replica answers no read.
