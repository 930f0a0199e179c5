# X-verify: On 256 shards, `verify` reports an outage of a shard that it did not write to

Verdict: fixed. Test: `VerifyCoverageIT`

Found while running `verify` on 256 shards, and also present in 8202c94. With no fault, it reported that a shard "acknowledged no write for 77,141 ms".

**Cause.** Only an acknowledged write ends an outage, and a write that finds no connection counts for every shard. The busy groups have 672 lists, which are drawn unevenly, so many of 256 shards got no write for minutes.
The run also took two minutes to start: 4,096 `EXPLAIN` statements ran one after another, each with a round trip to another site.

**Fix.** More clients append to each shard in turn, about every 5 s. The checks are unchanged. These appends have their own kind, in history format 4: a model tester saw that, as ordinary writes, they diluted the measure of availability. The statements run on 12 connections.

**Wrong guess.** `read_mode = 'primary'` was not the cause of the round trips: `EXPLAIN` checks the catalog in every mode.

**Cost.** On many shards, a measured outage is about 5 s too long, and 5 s more for each turn of that shard whose client meets a dead router.

**The test was loosened.** After a failure it no longer required the verdict of `verify`. A second model checked that, and did not accept it: the test then also ignored a false outage, which is this bug,
and every lost write. It requires the whole verdict again, with the same workload, and counts only acknowledged writes. Without the sweep, 10 of 32 shards had one.
The verdict passed in ten of ten runs at load averages of up to about 160 on 32 cores. At about 200, a run without the sweep and one of `SchemaVerificationIT` failed on availability, and a longer series was stopped unfinished. The test therefore runs beside no other.
