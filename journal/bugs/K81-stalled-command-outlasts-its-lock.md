# K81: A command that stalls after its last check acts on an expired lock

Verdict: partly fixed. Test: `GenerationChangeIT.stalledChangeActivatesNothingOnceAnotherHasTheLock`, `ConcurrentResizeIT.stalledRemovalIsRefusedOnceAnotherCommandHasTheLock`, `ResizeLockTest`. `PeerRegistryTest.processesAgreeAfterConcurrentReplacements` and `processesAgreeAfterConcurrentAdditions` are expected to fail.

Found by a model, by reading. `force-recovery`, `add-node` and `remove-node` renew their lock of 30 s, check the cluster, and then send their change. After a longer stall between the last two steps, another command could be halfway through its own.
Two generations could then split the members, or two removals take a site's last routers.

**Cause.** Processes granted the lock, but executed a change whoever held it.

**Fix.** Each such request names its lock's owner, and a process refuses it if another owner has had the lock since. An expiry alone refuses nothing.
An addition or removal goes to the processes that granted the lock first, and only then to the topology file, from which it would spread.

**What the lock cannot order.** A command does not see a change that reached only processes that it cannot reach. Address bindings then still keep two nodes with one id out of overlapping quorums
([X-identity](X-identity-concurrent-replacements.md)).
The expected failures give the two changes to two processes directly; they run no command and no partition.

**Cost.** One optional field in four admin requests. A process of cluster version 7 ignores it, and so refuses nothing. A process that restarts during a command has forgotten the owner, so the command may need to be repeated.

Both integration tests fail without the check.
