# N50: Concurrent INSERTs of 1 MB fill a router's heap

Verdict: fixed. Test: `RouterLimitsIT.concurrentLargeInsertsCommitOrAreRefused`

Found by a model tester under stress. 60 statements of 50,000 rows left a router with a heap of 1 GiB in full collections for 90 s.

**Cause.** A command was charged by its text. Its tokens, syntax tree, plan and evaluated rows were in no budget.

**Fix.** The router counts a statement's tokens first, and reserves query memory for them: 72 bytes each while it parses and 32 until the statement ends, and twice the text.
Prepared statements do the same at each execution. The sizes are estimates from the objects' layout, not measurements. In the same run 12 statements now commit and 48 get 9002, in 7 s.

A charge for each byte of text, as the statement cache uses, was rejected: it would refuse one string of 16 MB. So was waiting for memory, since a waiter can hold locks.

**Cost.** A statement of 512 bytes or more is lexed once more. A parallel restore can get 9002 where it used to fit.
