# B3: After a power loss everywhere, one missing host stops its shards

Verdict: open. Test: `UndetectableFaultTest.shardSurvivesAPowerLossAfterWhichOneHostStaysDown`, `shardSurvivesASiteLossDuringTheStartAfterAPowerLoss`

Found by a model that injected faults on real machines: 5 of 6 shards waited.

**Why no fix exists.** Any two of the four rebooted replicas may have restored disks. A write on those two and the missing replica is then in no running log, and the four look as they do after a
plain power loss. Any rule that lets four unverified replicas elect loses that write.

Known issue: After a power loss on all hosts, a shard refuses requests until all five of its replicas run. Replace a host that does not return with `cluster replace-node`.
