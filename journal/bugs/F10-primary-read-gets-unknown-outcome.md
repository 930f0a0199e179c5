# F10: An autocommit SELECT on a lost primary gets 9004, and ignores its timeout

Verdict: fixed. Test: `StalledPrimaryScenarioTest.readWhoseReplyIsLostHasNoUnknownOutcome`

Found by a model tester of clients. In a partition, a one-shard SELECT with `read_mode = 'primary'` or `FOR UPDATE` got 9004 after 12 s, and neither
`max_execution_time` nor `KILL QUERY` ended it sooner.

**Cause.** Every autocommit statement on one primary was sent as a commit. The router therefore had to learn its outcome before it could report anything.

**Fix.** A statement's footprint says whether it can write. One that cannot has no commit id: it only releases its locks, is repeated after a lost reply,
and fails at once when it is interrupted.

**Cost.** None.
