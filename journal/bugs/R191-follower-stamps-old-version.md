# R191: A `backup --follow` that runs through `finalize-upgrade` marks new formats as version 7

Verdict: fixed. Test: `VersionHandshakeTest.requiredVersionEndsOnlyTheDataConnectionOfATool`

Found by a model tester that read the code; not run without the fix. 7db1afcd would accept such a segment, as on a standby that is not yet upgraded, although it cannot read the entries.

**Cause.** A tool learns the cluster version only from handshakes, and its connections stayed open. It learned of the new one at its next refresh of the topology, about a second later.

**Fix.** A node closes a tool's shard connections when its required version rises, which precedes any activation. Files carry the required version instead of the active one. In one run under writes, the first segment after the command, 0.13 s later, had version 8.

**Cost.** A running export or backup reconnects once. After a `finalize-upgrade` that failed midway, 7db1afcd can refuse segments that it could have read.
