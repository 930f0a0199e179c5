# R175: Readers of one named cut disagree if an attempt of `cuts create` fails

Verdict: fixed. Tests: `NamedCutRetryIT`, `NamedCutScenarioTest.publishedNameSurvivesARestartAndReachesTheOtherHolders`

Found by a model tester of backups, on real processes. While the holders in two sites lagged, readers under `SET read_cut = 'nightly'` got a counter of 48 during the command, and 175 after it had exited with 0.

**Cause.** Each holder showed the name as soon as it had the cut, and one durable copy resolves a name. If a shard then lacked two sites, `SnapshotRetainer` released the attempt, and retained a newer position under the same name.

**Failed attempt.** Repeating the first attempt's position made the command fail in the test, since replicas keep about 7 s of history. Readers cannot demand two copies instead, because a cut must stay readable with one.

**Fix.** An attempt has the owner `NAME (pending)`, which is no valid name, but reserves it. Once two sites of every shard have the cut, `PublishSnapshot` makes each holder rewrite its checkpoint's description.
From then on the command never releases or replaces the cut, even if it fails. A holder that missed the request takes the name from a peer's list.

**Cost.** One more listing, request and synced file for each holder. The request needs cluster version 8, so the bug remains until `finalize-upgrade`. Beside nodes of 7db1afcd, `cuts create` and reads on all routers worked (one run).
