# F72: After a short pause of a router, cross-shard commits get 1213

Verdict: fixed. Test: `OverduePrepareScenarioTest.commitSucceedsWhileItsRouterHasNoRecentReport`

Found by a model tester of the new rule that rolls back a commit with a participant that has no primary; no release had it. After a pause of 0.6 s, all reports are old, so no shard seemed to have a primary.

**Fix.** The rule also needs evidence: replicas report a stall, or none is usable.

**Wrong guess.** A pause of the simulated router did not show the bug, because it reads the queued reports before its timers run. The test withholds the reports instead.

**Cost.** Until replicas have reported a stall of 200 ms, a commit whose participant has really lost its primary is sent as before the rule. The other shards keep its PREPAREs, with their locks and memory, until that shard has a primary.
