# F95: A worker above 0 resumes an earlier export without `--resume`

Verdict: fixed. Test: `ExportWorkerRestartIT`

Found by a model tester of the operator's commands. Worker 0 of two finished, more rows were written, and both ran again in that directory. Worker 0 was refused, but worker 1
exited with 0 and wrote a manifest of the earlier cut (3 of 3).

**Cause.** Only worker 0 needed `--resume` for an existing job, since any other may just have started late.

**Fix.** Each worker above 0 records its first run in `.work`, so its second run needs `--resume`. A refusal is recorded too. A worker that found an existing job and has no `--resume` checks for one
when it starts, and again before it writes the manifest. Every worker prints the export's start time.

**What stays.** A worker's first run that ends before any other worker is run again completes the export. That equals a late start, and the export covers all writes before its start, which is worker 0's.
Admitting workers only while worker 0 runs was rejected: a small export would fail whenever worker 0 finished first. A job of an earlier release has no record of first runs.

**Cost.** After worker 0 is started twice by mistake, a running worker that had started late exits with 1 instead of writing the manifest. `--resume` then writes it.
