# F58: A long HAVING still holds a router's event loop

Verdict: fixed. Test: `EvaluationCostTest.longHavingConditionYieldsToIoAndTimers`, `queryOfInlineRowsYieldsToIoAndTimersBetweenPages`

Found by a model tester of clients. During a `HAVING` of 3,000 terms over 100,000 groups, other connections' transactions took 14 to 18 s, and got 1213 and 9004.

**Cause.** N57's fix continued with `execute`, and Netty runs a chain of such tasks for a second before it polls. Its test cancelled between the tasks of a test loop, which never polls.

**Fix.** `executeAfterIo`, also for the later pages of `InlineShard`. Every other call of `execute` was read: each starts work or passes it to another loop, or continues after a reply or a disk operation.

**Cost.** One poll for every 2^21 steps.

A second model checked the tests. None covered `InlineShard`, so it added the second, which counts no poll without the fix (mutant `inline-query-does-not-yield`).
