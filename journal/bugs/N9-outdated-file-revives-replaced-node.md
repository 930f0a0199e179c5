# N9: A restart with an outdated file revives a replaced node

Verdict: fixed. Test: `PeerRegistryTest.replacementFromTheTopologyFileOutlastsAnOutdatedFile`

Found by a model tester of the operator's commands. Two nodes that had learned of a replacement from the topology file were restarted with the previous file. They formed a second quorum with the
old node: two primaries, and reads without acknowledged rows.

Only an announcement that raised a generation was stored. A process now stores the addresses of its file before it opens a connection.

A node that lost `addresses.json` forgot in the same way and stayed verified. It now deletes its rollback-detection record first (`nodeThatLosesItsAddressesStartsUnverified`).

Cost: most nodes of earlier releases have no such file, so the first start of this release is unverified and needs all five replicas.
