# R128: Before `finalize-upgrade`, the released `restore --end` deletes every row

Verdict: fixed. Test: `RestoreProgramsTest.commandOfVersion7GetsOnlyTheProgressAndEndsOnlyARestore`

Found by a model tester of archives, on real processes. On upgraded nodes without an interrupted restore, `restore --end` of 7db1afcd exited with 0 and left 0 of 100 rows. Its `restore --follow` could not resume a standby. The fix of [R119](R119-restore-resumes-over-recovered-shard.md) caused this, and no release has it.

**Cause.** That fix moved the check for a marker from `BEGIN_RESTORE` to the command, and changed the program's output. The released command read the new output as "nothing is visible", and cleared all shards.

**Wrong guess.** That only finalized clusters get this request. The released command requires only version 7.

**Fix.** Nodes answer the released command's request with the released check and output.

**Cost.** The program has two forms of output.
