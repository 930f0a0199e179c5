# K32: `cluster create` on an empty host finalizes an upgrade

Verdict: fixed. Test: `RollingUpgradeIT.upgradeAndRollbackFailNoRequest`

Found by a model that read the upgrade code. The node started at its build's newest version, which its handshakes spread. That ended the rollback and cut off the old release.

**Cause.** The creation marker is the only evidence of a new cluster, and nothing compared it with the running one.

**Fix.** `cluster create` asks the running processes, and refuses if one is at an older cluster version. It cannot know if none is reachable.
A field in the topology file would also cover that case, but a cluster that is created again from an old file, as for a restore, would then start at version 7.

**Cost.** The command needs the host's secret and certificate, and waits for hosts that do not answer.
