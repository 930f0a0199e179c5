# R199: A read gets 9001 after two of its connections close, although no node stopped

Verdict: fixed. Test: `ClosedConnectionsScenarioTest`

Seen by a model tester on starved cores, with no fault. A model reproduced it in the simulator by resetting two connections in turn.

**Cause.** `NodeFailureCounter` takes each closed connection for a node that [the read may have stopped](fatal-request-is-repeated.md), and the read was refused after two. A connection also closes if either end lacks CPU for 2 s.

**Fix.** The read still goes to no third node. It waits up to 1 s for one of the nodes that it has already reached, and is sent there once more.

**Cost.** A read that did stop two nodes gets its 9001 up to 1 s later, and can block one of them again if that has recovered by then.

**Limits.** If neither node is usable within that second, or the third connection closes too, the read gets 9001, which may be retried. Statements on primaries still get 9003 after two. The fix ran only in the simulator.
