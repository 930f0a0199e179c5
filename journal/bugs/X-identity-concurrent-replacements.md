# X-identity: Concurrent `replace-node` commands split a node's peers

Verdict: breaks no promise. Test: `NodeIdentityIT.replacementsThatSplitThePeersStopTheShardUntilTheNodeIsReplacedAgain`

Found by a model, by reading the fix of N8. Five attempts with real commands did not hit the race, so the test sends the two announcements itself, each to two of the four peers.

No write is lost. The halves refuse each other, and a new node counts only once three of the four have committed with it, so neither half has a quorum. With three against one, only one address can be verified.
A command exits with 1 if a running process refuses its address, so neither reports success. The shard refuses requests until the node is replaced once more, as the runbook says; the test follows those steps.
