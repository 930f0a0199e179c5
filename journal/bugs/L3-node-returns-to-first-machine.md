# L3: A node that ran on another machine is verified by its first machine's record

Verdict: open. Test: `UndetectableFaultTest.nodeThatRanOnAnotherMachineLosesNoWrite`

Found by a model, by reading. A node is killed, runs elsewhere from a copy of its disk, and starts on the first machine again within 10 minutes, with no reboot. The record in tmpfs verifies the old disk, which then
votes with the two lagging replicas.

**Why no fix exists.** Only the quorum of the second machine knows that it ran, and the test's site loss removes that quorum. The first machine and the two others have the inputs of a plain crash
and restart during a site loss, after which the shard must continue. A shorter life of the record narrows the interval, and delays that recovery by as much. `replace-node` gives the second machine another
generation, and `cluster down` deletes the record, so neither is affected.

Known issue: If a killed node runs on another machine under the same address, and returns to its old disk within 10 minutes with no reboot, a site loss can then lose acknowledged writes. Move a node only with `cluster replace-node`.
