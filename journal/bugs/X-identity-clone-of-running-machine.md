# X-identity: A copy of a running machine is not refused

Verdict: open. Test: `UndetectableFaultTest.cloneOfARunningMachineLosesNoWrite`

Found by a model, by reading. A copy with the machine's memory has its boot id, instance number and rollback-detection record. While the original commits with two replicas, the copy can vote with the other two.

**Why no fix exists.** If a peer reaches both, it echoes a clock reading that one of them never gave, and that one becomes unverified. If none does, the copy and its two peers have exactly the inputs of the
original after the loss of the other two replicas, and must elect. A number that changes with each commit does not help, since only the original's side would know it. This is L1 with the original still running.

Known issue: If a running machine is copied with its memory and both copies run, a partition between them can give a shard two quorums, and acknowledged writes are lost. Copy only stopped machines, or reboot the copy before it joins the network.
