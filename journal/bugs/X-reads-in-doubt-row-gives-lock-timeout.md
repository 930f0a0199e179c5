# X-reads: A plain SELECT on primaries gets 1205 for a row in doubt

Verdict: fixed. Test: `InDoubtReadTest.autocommitReadOnPrimariesIsRefusedAsOnReplicas`

A model tester's lead, by reading; reproduced on real processes with `read_mode = 'primary'` and a participant shard without a quorum.
A primary ends every wait for a row in doubt with 1205, where `resilience.md` promises 9001.

The router now reports 9001 for an autocommit read that takes no lock. It still waits for `innodb_lock_wait_timeout`.
In an open transaction the error stays 1205, which undoes only the statement. 9001 would be a rollback there, and arrive as 1213, which `consistency.md` rules out for a transaction that has only read.
`resilience.md` contradicted that page, and now states both cases. No cost.
