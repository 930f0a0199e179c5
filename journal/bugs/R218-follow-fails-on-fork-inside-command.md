# R218: `backup --follow` fails at every start if a fork puts its cursor inside a large transaction

Verdict: fixed. Test: `LogDecoderTest.detectsAForkThatPutsItsCursorInsideACommand`

Found by a model that read which errors depend on the stored cursor, after [R184](R184-follow-cannot-resume.md). Without the fix, the test gets "log command tag 7 is from a newer release". It was not run on real processes.

**Cause.** A stream resumes before the last entry that it has seen, and detects a fork only at that entry. After a restore of the shard's disks, the earlier index can be inside a fragmented command of the new history.
Decoding its remainder failed first, with an error that starts no new stream.

**Fix.** An entry that cannot be decoded, at an index that the stream has already passed, is a fork.

**Rejected by argument.** A new stream after any error: one that does not depend on the cursor would then take full backups without end.
The only other such error, a new RESOLVE without its PREPARE, has no known cause and stays an error.

**Cost.** None.
