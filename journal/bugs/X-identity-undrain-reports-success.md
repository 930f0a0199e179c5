# X-identity: `undrain` succeeds although a process stays drained

Verdict: fixed. Test: `DrainIT.undrainFailsWhileAProcessMayStayDrained`

Found by a model tester of the operator's tools. `undrain` listed the processes that had not answered, printed "Returned to service" and exited with 0. A drain outlasts a restart, so they came back drained.

It now exits with 1 in that case, after it has returned the others to service.

Cost: `undrain` with no selection fails while any process is down.
