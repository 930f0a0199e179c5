# K15: A removed host can still connect, and any host can relay placement changes

Verdict: partly fixed. Tests: `NettyNetworkTest.closesAndRefusesConnectionsOfARemovedProcess`, `OutdatedPlacementIT.removedNodeCanOnlyReadThePlacement`; expected to fail: `OutdatedPlacementIT.hostCannotStartTheRemovalOfAnother`

Known issue: A present host's certificate can relay placement changes that no operator made, as it can change any row. Remove a host that you no longer trust.

Found by a model that compared the manual with the code. A removed host keeps its certificate and the cluster secret, and could use every service.

**Cause.** Removed processes stayed in the address book, so that one that was down can learn of its removal. Nothing limited them to that.

**Fix.** The handshake refuses a removed process for every service but `ADMIN`, and its open connections close. On `ADMIN` it can only read the placement. No message changed.

**Not built: the operator's signature on process changes.** It would protect little. A present host can be a primary, a router or the controller, so it can already change any row, and report configurations that retire any replica.
A forged process change admits nobody who lacks a certificate from the operator. The signature would also cost availability: the changes that 7db1afcd stored have none, and a new authority voids the others,
so an emptied node with an old topology file could no longer learn the placement. Requiring two hosts to report a change has the same cost in a site loss with one host per site. The manual now says that every present host is trusted.

**Cost.** None measured; one map lookup in a handshake.
