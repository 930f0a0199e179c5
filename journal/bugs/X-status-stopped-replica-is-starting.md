# X-status: A replica that stays stopped is reported as starting

Verdict: fixed. Test: `HistoryConflictIT.replicasThatContradictARevertedMajorityKeepItsLostWrite`

Found by a model while it worked on L2. The status knew only the running replicas, and called every other one "starting", so an operator would wait for ever.
A node now reports why a replica stays stopped: a history conflict, or corruption after three rebuilds. `cluster status`, `/ready` and `move-primary` show that reason.

Its role stays `recovering`. With `down`, `replace-node` would take a running node with one replica for a stopped one.
