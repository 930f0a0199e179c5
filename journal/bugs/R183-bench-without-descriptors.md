# R183: `bench` ends without a report or a cause if it cannot open a socket

Verdict: fixed. Test: `BenchIT.namesTheLimitOnOpenFilesIfItHasTooFewSockets`

Seen in 7 of 12 runs of `benchmarks/main_job.py`, also of 7db1afcd. Their logs had "channel not registered to an event loop". `ulimit -n 330` gives the same message.
That script opened 14,925 connections, and in the site loss its pools grew past the limit of 20,000 open files.

**Cause.** If a socket cannot be created, Netty returns a channel without an event loop. Closing it threw before the login had failed, so the real error was lost.

**Fix.** `Connector` creates the socket itself, and the run ends with an error that names the limit. It is not counted as a failed request, because the cluster is not at fault.
The script now uses half as many connections. The first fix still printed a stack trace during a run, since `Tasks` unwrapped only one `ExecutionException`.

**Cost.** None.
