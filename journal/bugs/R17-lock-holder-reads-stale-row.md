# R17: The next holder of a named lock reads a stale row

Verdict: fixed. Test: `NamedLockTest.readAfterCallIncludesCommitsOfPreviousHolder`, `NamedLockIT.eachHolderSeesAllCommitsOfEarlierHolders`

Found by a model tester of drivers. With one node 1 s behind, 88 of 192 increments under `GET_LOCK` were lost.

**Cause.** Calls on named locks neither took nor raised the connection's position.

**Fix.** Each call commits at or above what its connection has observed. `GET_LOCK`, `IS_FREE_LOCK` and `IS_USED_LOCK` raise the token to their own position. In the tester's script, 0 of 169 increments were lost. A transaction that already has its snapshot keeps it, as in MySQL.

**Cost.** The first replica read after such a call waits until its replicas have reached that position.
