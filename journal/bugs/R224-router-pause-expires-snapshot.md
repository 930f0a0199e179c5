# R224: A router's pause of 9 s rolls back its transactions that have only read

Verdict: open. Test: `LockQueueScenarioTest.snapshotOutlivesAPauseOfItsRouter`, expected to fail

Found by a model tester of the core, in a recorded history. After a `SIGSTOP` of its router for 12 s beside a few writes, a transaction's second `SELECT` got 1213: in two of two runs, and in two of two on 7db1afcd. Without the pause it succeeded. The manual promised 60 s. No answer is wrong.

**Cause.** Only the router's `RetainHistory`, sent each second, keeps history beyond 7 s, and its lease lasts 4 s.

**Attempt.** With a lease of 60 s the test passes, and so do 190 other scenarios of snapshots, locks and memory. It was not kept, for a cost that is from reading.
Nothing ends a lease, so every transaction of over 1 s would pin a minute of history on all shards. Once that takes half of a node's history memory, the node evicts all snapshots older than 7 s. Open transactions that fit today would then get 1213 with no fault.

**Not built.** A lease for each sender, which lasts until that sender replaces or ends it. That needs a new message, and an identity that outlasts the connection, which closes after 2 s of silence.
