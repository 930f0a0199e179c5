# F99: A COMMIT that a node refuses for memory keeps its locks

Verdict: fixed. Test: `RefusedCommitScenarioTest`

Found by a model tester of the core (7 of 7 runs). A transaction read 250 or more tables and updated one row, while other clients' waiting INSERTs filled the node's budget of large requests.
Its COMMIT was reported as rolled back, but every later UPDATE of the row got 1205, also 70 s after the client had disconnected.

**Cause.** A commit request has a guard for each table, so this one exceeded 4 KiB and was charged. A node refuses such a request before it decodes it, so the transaction stayed open there.
The router had already handed its voters to `CommitDriver`, which fences the commit id but never ended the owner's transaction.

**Fix.** The router sends a rollback to each shard that refuses its commit request. That has no effect where the transaction has already ended. A refused batch keeps its participants, so it already got one.
In the tester's script the row was then writable after each of three refused commits.

**Cost.** One more message for each refused commit.
