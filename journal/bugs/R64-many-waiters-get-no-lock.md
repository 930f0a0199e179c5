# R64: With 150 waiters, `GET_LOCK` gives the lock to nobody

Verdict: fixed. Test: `NamedLockTest.waiterLocksKeyForOneRoundTripOnly`

Found by a model tester of constraints. 2 of 180 waiters got the lock, with a gap of 66 s.

**Cause.** Each poll locked the key for a round trip. An acquisition that queued for over 3 s was repeated, in the same queue.

**Fix.** A poll is one request, which keeps no lock. Only a waiter that finds the lock free tries to take it, and a router runs one such attempt at a time for each name. An acquisition is repeated only after 10 s. In the tester's script, all 180 waiters got the lock, with a longest gap of 1 s.

**Cost.** A waiter needs one more round trip for the handover.
