# R171: In a partition, a primary oscillates between a slow, draining replica and the others

Verdict: fixed. Test: `SiteLinkScenarioTest.primaryDoesNotOscillateIfTheOnlyReplicaThatReachesEverySiteIsSlowAndDraining`

Found by a model that wrote the missing tests of [K73](K73-fixes-without-tests.md), in the simulator. Sites a and b were cut from each other, and the only replica in c had a slow disk and was draining. The shard had 31 to 33 new terms in 30 s.

**Cause.** A primary that has lost a site hands over to a slow follower that reaches more voters, although that follower is not eligible. It cannot see that the follower is also draining, and a draining primary hands over to anyone.

**Fix.** A draining follower reports that it reaches no voter, so it is never better connected. The message's form is the same, and an older primary follows the same rule.

**Cost.** During such a partition one site cannot write to that shard until the drain ends, as with a draining replica that is not slow.
