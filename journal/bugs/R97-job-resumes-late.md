# R97: A schema job resumes after up to 40 s instead of 20 s

Verdict: fixed. Test: `SchemaJobTest.resumesAJobWithin20SecondsOfItsLastProgress`

Found by a model tester of schema changes, on real processes. A job made no progress for 24 s after its router was killed.

**Cause.** A takeover needed two equal samples, 10 to 20 s apart, and the first sample after the kill still differed from the one before it.

**Fix.** Routers sample every 2 s, and take a job over once its count has been unchanged for 10 to 14 s.

**Cost.** While a job runs, each router reads every shard's checkpoint every 2 s instead of every 15 s.
