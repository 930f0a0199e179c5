# K89: A running export does not learn the address of a replaced node

Verdict: fixed. Test: `NodeIdentityIT.runningToolReachesAReplacedNode`

A model tester saw it once. It reproduced with `export --cut NAME --site west`, whose node got a new host: the node received the cut, but the export did not return to it, and stalled when the other nodes were paused (one run).

**Cause.** A replaced node's address is not in the placement map that tools pull. It is in the topology file, which they read once. `backup --follow` uses the same client.

**Wrong guess.** The export of a named cut renews no lease, and so refreshed its topology only after all replicas of a shard had failed. Refreshing after any unanswered request changed nothing by itself.

**Fix.** That refresh stays, and also adopts the higher generations in the tool's topology file. A tool on another machine needs the new file, as every host does. `restore` has its own client, which still reads the file once.

In the same scenario, the export then returned to the new node (one run). The test passed seven runs beside other load, and did not run without the fix.

**Cost.** Up to one refresh a second while a node is unreachable.
