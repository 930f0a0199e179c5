# B18: Shared nodes have not held 400,000 reads/s

Verdict: breaks no promise. No test: it needs about 100 machines.

48 nodes on overcommitted virtual machines answered at most 214,000 reads/s, and timed out in a site loss at 200,000. With a patch that was not kept, they held 144,000 through exports, a lagging replica and a site's power loss. No answer was wrong.
Their event loops saturate sooner as router threads are added, since each has its own connection to every node. Under that overload an export can fail to retain its cut.
[full-size-proof.md](../full-size-proof.md) has the runs.
