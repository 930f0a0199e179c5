# T4: Simulated SQL statements were limited to 8 shards after a failure

Verdict: breaks no promise.

Found by a model, in the history; judged by reading. The check that failed limits events per second, and asserts nothing about results. The polling that exceeded it is bounded, and was tried on real processes (C17).
The gap remains: the simulator checks no statement over more than 8 shards, and has no current result for 256 shards.
