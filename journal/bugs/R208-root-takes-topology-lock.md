# R208: One command as root takes the topology file and its lock from their owner

Verdict: fixed. Test: `TopologyFileTest.updateByRootLeavesTheFileAndItsLockToTheOwner`, which runs only as root

A model tester of the operator's tools suspected it by reading. The test confirmed that root owns the lock file afterwards; no command ran as a second user. That user's `force-recovery` would fail with "cannot lock", also after a `chown` of the topology file.

**Cause.** [F121](F121-root-commands-block-service-account.md) refuses root only on a host with another user's data directory. Elsewhere, as on an operator's workstation, `updateFile` created `.NAME.lock` and replaced the topology file as root.

**Fix.** Both files get the owner that the topology file had. A lock file that root has already left must be deleted by hand.

**Cost.** None.
