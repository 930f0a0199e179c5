# R41: An INSERT commits and then gets 9002

Verdict: fixed. Test: `RouterWriteTest.exhaustedQueryMemoryFailsNoCommittedInsert`

Found by a model tester of constraints. With the router's query memory exhausted, 85 of 200 inserts got 9002, and two of those were stored.

**Cause.** `RouterWrite` charged each reply to query memory, for the next attempt. The reply to the last batch arrives after the commit, and a refusal failed the statement.

**Fix.** After the commit no attempt follows, so that reply is neither kept nor charged.

**Cost.** None.
