# R178: A fixed pool on one row gets 1213 without end

Verdict: fixed. Test: `HotRowOverloadScenarioTest`, `LockQueueAdmissionTest`

Found by a model tester of the fix of [K20](K20-hot-row-queues-grow.md); 7db1afcd does not have it. 30 workers that started over 3 s got 22,050 errors in 15 s.

**Cause.** Refused requests counted as arrivals, so their retries kept the queue in its overloaded state.

**Fix.** Once refusals have shortened a queue to its limit, it admits everything until it has grown for another 2 s. A fixed pool then stops growing, and an open loop does not. A queue below 64 waiters is never refused.

**Cost.** An overloaded queue is longer: the test's bound for twice the capacity rose from 30 to 100 waiters, and it drains for longer. K20's run on real processes used the shorter limit.
