# B19: The deployment manual has no upgrade steps

Verdict: fixed. Test: `CompatibilityIT`

Found by a model that read the manual. Its only procedure was the rolling restart, which cannot work across a change of the protocol: the first upgraded site reaches no peer, and so is never verified.

[docs/deployment.md](../../docs/deployment.md#upgrade) now has the steps. They were run on a deployment with TLS, from 711bf83 and from 8202c94. The test opens the data, exports and tokens that each of those releases left when it was stopped and when it was killed.

Cost: an upgrade is an outage, and needs all five replicas of every shard.
