# K7: Two names of one machine count as two hosts

Verdict: fixed. Test: `MachineNamesTest`

Found by a model, by reading; it was not run with a suspended machine. A router would accept its own machine, under another name, as the [second host](../second-host.md) that confirms its clock.

**Cause.** Machines were compared by their names in the topology file.

**Fix.** A router resolves the nodes' hosts in the background, every 10 s. A host of its site with an address of one of its own interfaces is its own machine, and hosts of one site with the same address are one machine. Until a host is resolved, it counts as the router's machine, or as its site's only one. Loopback addresses merge nothing.

The kernel's boot id would also identify containers with addresses of their own, but needs a new message, and would stop every trial deployment on one machine. Give such containers the machine's network.

**Cost.** One lookup for each host and router every 10 s.

**A second case.** A model tester of this fix noted that Debian resolves a machine's own name to 127.0.1.1, which counted as another machine than the router's if that was listed by address.
A host with only loopback addresses is now the router's machine, unless the router's own host has only such addresses too.
