# B9: The manual names neither the limit of a transaction nor its error

Verdict: fixed. Test: `PrepareMemoryScenarioTest.openTransactionAboveTheLimitOfANodeIsRefusedAsTooLarge`

Found by a model review of the first release. A transaction over 64 MiB on a shard got 1197, which no page named. One that exceeded the limit of a node got 9002 or 1213, and the
documented retry loop repeated it. `docs/sessions.md` now states all three limits, `docs/clients.md` lists the code, and each limit gives 1197. See [N42](N42-wide-transaction-out-of-memory.md).
