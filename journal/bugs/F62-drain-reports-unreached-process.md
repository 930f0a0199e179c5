# F62: `drain` exits with 0 although a selected process did not answer

Verdict: fixed. Test: `DrainIT.drainFailsWhileAProcessMayStayInService`

Found by a model tester of the operator's commands. A paused host resumed undrained, with a primary and with clients, after the command had said that it could be stopped. The fix of `undrain` had left this case out on purpose,
so that a site with a dead host could be drained.

**Fix.** The command drains the processes that answer, and then exits with 1 and names the others. It cannot tell a stopped process from an unreachable one.

**Cost.** A script that drains a site with a dead host must select the running processes.
