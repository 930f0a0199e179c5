# W1: A step back of the wall clock hides a suspension

Verdict: partly fixed. Test: `SuspendedHostScenarioTest`, in which `threeHostsThatResumeTogetherGiveNoStaleRow` and `twoHostsOfASmallSiteThatResumeTogetherGiveNoStaleRow` are expected to fail

A resumed machine kept its leases and freshness proofs if a step back of its wall clock cancelled the evidence of a suspension. The simulator found that in 3 of about 3,700 seeds.
A replaced primary and a router's cache then answered for 800 ms, and a replica whose router was suspended with it for 5 s.

**Wrong guess.** This file used to say that only a quorum round trip for each read can detect that. One message from any other host is enough for one machine.

**Fix.** No answer rests on the clocks of one host alone. [second-host.md](../second-host.md) has the rule, its cost, and its extension to two machines, which holds in sites with three hosts besides the router's. In smaller sites it broke the promises for a slow node. No rule within a site covers all of its machines.
[M603](M603-position-jump-hides-suspension.md) remains for one.
The old test asked the log for its lease with no message, which the log still believes that it has. The new ones read as a client does.

Known issue: If three machines are suspended together and their wall clocks do not show it, they can answer with stale rows for up to 5 s after they resume. So can two, if fewer than three hosts of the site besides the router's run nodes. Restart their processes instead of resuming them.

A model tester found that the rule counts hosts with replicas, where the manual said hosts with nodes: with one shard and two spare nodes, two suspended hosts still gave stale rows. A node without replicas has no proof to give, so the manual was corrected. With replicas on three nodes, none of 108 reads was stale.
