# K92: A jump of positions raises the start floor

Verdict: breaks no promise. Test: `StartPositionScenarioTest.jumpBeyondTheUptimeRollsBackOnlyEarlierSnapshots`

Found by a model, by reading, and reproduced in the simulator. Three seconds after an unverified start, a jump of 20 s gave an open transaction 1213 on a shard that it had not read yet. A jump of 1 s did not, and a new transaction committed 100 ms after either.

The floor of [F141](F141-cut-spans-restore.md) is the clock's position less the process's uptime. A restored node learns of the abandoned history by a jump, and cannot tell that jump from another. So the refusal is needed.
It takes a jump beyond the uptime of a process that started unverified, is an error that clients retry, and gives no wrong answer.

[M603](M603-position-jump-hides-suspension.md)'s assumption that a jump reaches every running quorum within 1 s was not tested further.
