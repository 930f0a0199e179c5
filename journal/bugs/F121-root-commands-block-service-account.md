# F121: Root's refused `cluster up`, or its `fault`, blocks the service account

Verdict: fixed. Test: `ServiceAccountIT`

Found by a model tester of the operator's signals and the manual. Both commands left root's files of mode 600, and the account's next start failed until `chown -R` (2 of 2 each).

**Cause.** F97 checked the user only at the start of a process. `cluster create`, `replace-node` and `certificates` had the same mistake.

**Fix.** All five apply that check before they write. Root can still use an operator's copy whose `cluster.secret` it owns. The test runs only as root.

**Cost.** These commands must run as the account that owns the secrets and the processes.
