# X-node: A scan nests one cursor for each looked-up commit

Verdict: fixed. Test: `CommittedPreparesTest.scanMergesAllTheirWrites`

A lead from a model's review of the code. A replica that knows the outcomes of PREPAREs before their RESOLVE entries reads their writes in place. A scan wrapped its cursor once for each, so
every row cost a call for each PREPARE, and with 30,000 of them the test ended in a `StackOverflowError`. It was not tried on real processes.

**Fix.** One cursor merges all of them through a priority queue. They hold their locks, so they share no key.

**Cost.** None.
