# R18: The router's cache repeats `UUID()` and `RAND()`

Verdict: fixed. Test: `DefaultReadIT.volatileValueIsNeverRepeated`

Found by model testers of promises and queries. 300 point reads with `UUID()` gave 2 to 99 distinct values, across connections.

**Cause.** The node evaluates the call, and the cache keys a result by program and arguments.

**Fix.** A plan records whether it binds such a call, also through a view, and its statement bypasses the cache. Only the router changes, so the fix holds beside older nodes.

**Cost.** Every request of such a statement goes to a replica.
