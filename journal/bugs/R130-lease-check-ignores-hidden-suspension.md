# R130: The log's lease check ignores a hidden suspension

Verdict: breaks no promise; the checker is fixed. Test: `HiddenSuspensionTest`, and the `SET_BACK_DURING_PAUSE` cases of `SuspendedHostScenarioTest`

Found by a model that ran `RandomFaultsTest` beyond the seeds of CI. Seed 5096 failed with `ExclusiveLease: a-0 has a lease as term 4 starts`, on 7db1afcd too.

| Time, s | Event |
|---|---|
| 11.48 | The machine of the primary `a-0` is suspended, and sends its last message just before |
| 11.67 | Its process is paused as well |
| 11.79 | The machine resumes. Its monotonic clock has missed 296 ms, and its wall clock is corrected. The paused process reads neither |
| 12.15 | The wall clock steps back by 8 s, which erases the correction |
| About 12.4 | `b-0` ends its deferral. The checker asks the log of `a-0`, whose clocks still show a valid lease |

**Cause.** This is [W1](W1-wall-clock-set-back-in-suspension.md) on one machine. The log believes in its lease until a message shows the missed time, and a node answers only a request that carries
a position from another host ([second-host.md](../second-host.md)). The simulator of whole clusters allows for that, but `LogInvariants` asked the log with no message.
`Machine` also counted a suspension as hidden only if the step came before the resumption. No machine was reverted, so this is not [L1](L1-undetected-revert.md).

**Fix.** No product code changed. `Machine` now counts a backward step as hiding a correction that the process has not read yet. If a replica with such a hidden suspension has a lease when a later term starts,
the checker gives it the winner's position, as a request would, and the lease must then be gone. Every other replica must have no lease at once, as before.
The new scenario cases read as a client does after this order of faults, and get no stale row. They were not run on real processes.

**Strictness.** The old check demanded what no process can do, so the new one accepts this one case more. The mutant `winner-defers-nothing` fails 134 of 200 seeds with either check.
Seeds 4000 to 5999 of `keepsInvariantsAndRecovers` pass.
