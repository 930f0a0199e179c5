# R175: Readers of one named cut disagree if an attempt of `cuts create` fails

Verdict: open. Test: `NamedCutRetryIT.readersAgreeDuringAndAfterTheCreation` (expected failure)

Found by a model tester of backups, on real processes. While the holders in two sites lagged, readers under `SET read_cut = 'nightly'` got a counter of 48 during the command, and 175 after it had exited with 0. Readers that start after the command has returned agree.

**Cause.** Each holder shows the name as soon as it has the cut, and one durable copy resolves a name. If a shard then lacks two sites, `SnapshotRetainer` releases the attempt, and retains a newer position under the same name.

**Failed attempt.** Repeating the first attempt's position made the command fail in this test, since replicas keep about 7 s of history. So any longer fault would fail the command, which `verify` counts as a failure, and a repeated command would again give the name another position.

**Untried fix.** Retain the cut without its name, and publish the name once every shard has two sites. That needs a new message. Readers cannot demand two copies instead, because a cut must stay readable with one.
