# R63: A failing write that assigns UUID() to a unique key never ends

Verdict: fixed. Test: `RouterWriteTest.failingWriteOfARandomKeyEnds`

Found by a model tester of constraints. `UPDATE users SET token = UUID(), email = 'taken'` never returned 1062, and kept its row locked after the client had left.

**Cause.** `RouterWrite` reports an error only from an attempt that has read all its keys. Each attempt drew a new value, and so had one more key to read.

**Fix.** `VolatileValues` records the values of each call, and later attempts of the page get the same sequence. Only one attempt takes effect, so no value is stored twice.
A seed was rejected, because `UUID` must stay unique. So was a limit on attempts, because a long cascade needs many.

**Cost.** The values of one page stay in memory until it is written.
