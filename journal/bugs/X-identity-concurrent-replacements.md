# X-identity: Concurrent `replace-node` commands split a node's peers

Verdict: fixed. Test: `NodeIdentityIT.secondOfTwoConcurrentReplacementsChangesNothing`, `NodeIdentityIT.replacementsThatSplitThePeersStopTheShardUntilTheNodeIsReplacedAgain`

Found by a model, by reading the fix of N8. Five attempts with real commands did not hit the race, so the tests send announcements themselves.

**Cause.** The command read the processes' addresses and announced its own without a lock.

**Fix.** It does both under the lock of `add-node`, at every process that answers, and with [K81](K81-stalled-command-outlasts-its-lock.md)'s check. The second command then finds the first one's address, and changes nothing.

Two commands can still inform two halves that neither reaches across, since a replacement must work without a majority. No write is lost then. The halves refuse each other, and a new node counts only once three of the four have committed with it.
The shard refuses requests until the node is replaced once more; the second test follows those steps.

**Cost.** Two more round trips. A `replace-node` that is killed delays the next command by up to 30 s.
