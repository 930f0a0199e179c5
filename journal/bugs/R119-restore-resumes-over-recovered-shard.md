# R119: A restore resumes over a shard that a forced recovery took to a state before it

Verdict: fixed. Test: `RestoreWriterTest`

Found by a model tester of the operator's tools, on real processes. `restore --follow` resumed and exited with 0, and the standby had 45 of 100 rows.

**Cause.** Only the marker held the shard's recovery epoch, and the recovered shard had lost it. The command read the progress of shard 0 alone, so with that shard recovered it would have cleared the visible tables of the others.

**Fix.** The first transaction compares all shards before it commits. Unequal progress is an error. `restore --end` needs a marker on any shard, and clears entries only if no shard has anything visible. It prints a warning instead of a token after a forced recovery. A sibling, from reading and without a test of its own: SIGTERM promoted a standby with exit status 0 although a full backup had passed its stopped stream; it now fails and names `restore --end`.

**Wrong guess.** The first fix changed the program for every caller, because this build's restore needs a finalized cluster. The command of 7db1afcd does not: a model tester of archives showed that its `restore --end` then deleted every row of a live, unfinalized cluster. Nodes now answer its request as before; `RestoreProgramsTest.commandOfVersion7GetsOnlyTheProgressAndEndsOnlyARestore`.

**Cost.** One round trip at the start of a restore.
