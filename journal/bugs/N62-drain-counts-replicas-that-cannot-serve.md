# N62: drain counts replicas that cannot serve

Verdict: fixed. Test: `DrainIT.replicaThatIsCutOffIsNotInService`

Found by a model tester of the operator's commands. With one site cut off or on full disks, `drain` of a second site succeeded, and its restart stopped every shard. Two simultaneous drains both succeeded too.

A replica counted if it answered and was verified. It must now also report no problem. The command checks again after it has drained, and undoes its change if that fails (`simultaneousDrainsLeaveAQuorum`).

Cost: a refusal takes 5 s, because a change of primary gives healthy replicas a problem for a moment. Simultaneous drains can both be refused.
