# R17: The next holder of a named lock reads a stale row

Verdict: fixed. Test: `NamedLockTest.readAfterCallIncludesCommitsOfPreviousHolder`, `NamedLockIT.eachHolderSeesAllCommitsOfEarlierHolders`

Found by a model tester of drivers. With one node 1 s behind, 88 of 192 increments under `GET_LOCK` were lost.

**Cause.** Calls on named locks neither took nor raised the connection's position.

**Fix.** Each call commits at or above what its connection has observed. `GET_LOCK`, `IS_FREE_LOCK` and `IS_USED_LOCK` raise the token to their own position. In the tester's script, 0 of 169 increments were lost. A transaction that already has its snapshot keeps it, as in MySQL.

**Cost.** The first replica read after such a call waits until its replicas have reached that position.

## Two waits that the fence added

A model tester of the fix suspected both by reading. Both showed in `NamedLockTest`, where the call did not return within 20 s.

- `releaseDoesNotWaitForAPartlyGrantedFence`: a fence batch that failed could leave its transaction with some fence keys, and `RELEASE_LOCK` then waited for that transaction. It now completes that fence first.
  Skipping the wait instead was rejected by reading: the key that was not granted may be held by an undecided commit.
- `timeoutEndsTheWaitOfATakeoverForAnUndecidedCommit`: `GET_LOCK` waited 60 s for a key that another transaction had locked, whatever its timeout. It now waits until its timeout, but at least 5 s, and returns 0.

**Cost.** The other lock functions get 1205 after 30 s instead of 60 s. Each test ran 10 times.
