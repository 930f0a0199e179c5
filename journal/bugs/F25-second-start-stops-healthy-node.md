# F25: A mistaken second start stops the healthy node for good

Verdict: fixed. Test: `NodeIdentityIT.secondStartsLeaveTheRunningNodeServing`, `NodeIdentityIT.nodeRejoinsAfterAStartInTheWrongDirectory`

Found by a model tester of the fix of F16, which caused it. A running node was started again with another data directory. That start failed with "Address already in use", but had already given
its new instance number to the peers. The healthy node halted, and did so at every start until `ID.instance` was deleted.

**Cause.** Any process with the node's secrets could take a number, and a superseded directory kept its own for the rest of the boot.

**Fix.** A new instance has no number until a node of one of its shards has reached it at the node's address. Until then its handshakes say so, the peer dials that address, and no replication
connection is used. A process that fails to listen, or listens on another host, therefore supersedes nothing. A wrong directory that does hold the address, while the node is stopped, is a real rebuild
to the peers. The right directory then restarts itself as a new, unverified instance. A process that was verified and connected still stops when it is superseded. Started again, it waits until the address reaches it.

**Rejected on paper.** Binding before dialing misses `listen_address` 0.0.0.0 on another host. Dialing one's own address fails behind NAT, and succeeds on any clone whose name maps to loopback.
Refusing a new instance while the old one is connected lets an old machine that no router reaches keep its vote.

**Cost.** After a reboot or a rebuild, a node needs one inbound connection and one more dial before it replicates. While some peers still resolve a moved name to the old machine, a restart there takes the
node back, unverified. F16's test had let its new machine listen away from the node's address; it now moves the old machine instead.
