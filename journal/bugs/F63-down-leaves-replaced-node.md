# F63: `cluster down` leaves a replaced node running on its old machine

Verdict: fixed. Test: `ReplacedProcessIT`

Found by a model tester of the operator's commands, with a network namespace for each host. The command selected processes by their host in the topology file, which for a replaced node is the new machine. It exited with 0.
That matters before a forced recovery (F26). Earlier tests missed it, because every loopback address is local.

**Fix.** `down` also selects each process that holds its directory on this machine.

**Cost.** None.
