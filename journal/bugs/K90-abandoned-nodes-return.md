# K90: Running replicas became unverified when abandoned nodes returned

Verdict: not reproduced. Test: `ClusterGenerationIT.hungProcessesAreRefusedUntilTheyRestart`

A model tester saw it once, and `force-recovery` then refused. The logs were not kept.

The guess was that the abandoned nodes' position clocks, which are ahead, look like a revert to the recovered replicas. In one run on real processes, three nodes were restored to disks that were over 30 s old and recovered,
and the two abandoned nodes were then started with the new topology file. The status was read every 100 ms or more for 25 s. The three stayed verified and kept their primary, all five were verified after 4 s, and a later write succeeded.

Nodes that return without the new file are [refused at the handshake](../cluster-generations.md). `force-recovery` refuses by design while they run, and names them.
