# F11: One full disk fills the disks of other nodes

Verdict: fixed. Test: `LogRetentionTest.followerThatSyncsNothingPinsOnlyTheShareOfTheDisk`

Found by a model tester of the core. Another program filled one node's disk. The primaries of its shards then filled their own 1,000 MiB disks with log,
and stayed full after the cause was removed.

**Cause.** A primary kept up to 16 times its log budget for any follower that answered heartbeats, whatever its own free space. A purge must write a frame
before it deletes a segment, so a full disk never frees its log.

**Fix.** A follower that has synced nothing for 10 s pins no log. The log beyond the budget is also limited to the disk's free space, so it takes at most half
of what is left (`FreeSpaceTest`).

The [log archive](../log-archive.md) has replaced both rules: such a follower pins at most a share of the disk, and the archive leaves a reserve free (`LogArchiveTest.staysWithinItsShareAndShrinksWhenOtherFilesGrow`).

**Not changed.** A disk that something else has filled still needs a little free space before its log shrinks.

**Cost.** Such a follower more often needs a state transfer.
