# F4: Ctrl-C on a later command of a script stops the started processes

Verdict: fixed. Test: `ProcessGroupIT.processOfAPermanentClusterLeavesTheGroupOfItsStarter`

Found by a model tester of the operator's tools. A script ran `cluster start` and then waited; Ctrl-C stopped every node and router that it had started.

`nohup` ignores only SIGHUP, and keeps the caller's process group. The launcher now also uses `setsid`. A temporary cluster stays in its owner's group, so that a signal to the group ends even its paused processes.

Cost: none on Linux. A system without `/usr/bin/setsid` behaves as before.
