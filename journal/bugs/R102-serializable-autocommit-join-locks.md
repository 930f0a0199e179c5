# R102: At SERIALIZABLE, an autocommit query of several batches takes locks

Verdict: fixed. Test: `StatementCutIT.serializableAutocommitQueryOfSeveralBatchesTakesNoLock`

Found by a model tester of the promises. With `read_mode = 'primary'`, a join, view or global lookup waited for an open writer until the lock wait timeout.

**Cause.** The transaction learned that it had one statement only if its first batch was also meant to be its last.

**Fix.** Each execution that commits its own transaction declares that before its first batch. The query then reads a snapshot, with the strong round of `REPEATABLE READ`. No other cost is known.
