# N32: A SERIALIZABLE READ ONLY transaction commits after losing its locks

Verdict: fixed. Test: `ReadOnlyCommitTest`

Found by a model tester of transactions, with a primary that moved.

COMMIT confirmed the locks of a read-only transaction only after an explicit `FOR SHARE`, but at this level a plain SELECT locks too. Every transaction on primaries now commits there, which
sends nothing if it has no locks. The cost is a round trip at such a COMMIT.
