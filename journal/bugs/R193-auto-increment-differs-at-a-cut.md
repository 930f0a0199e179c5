# R193: Readers of one named cut see different `AUTO_INCREMENT` values

Verdict: fixed. Test: `ReadCutTest.autoIncrementDependsNeitherOnLaterInsertsNorOnTheRouter`

Found by a model tester of backups: `AUTO_INCREMENT` was 4 for a cut with ids 1 and 2. The value was above the cut's ids, but changed with later inserts and with the router.

**Cause.** The counter was read at the cut, but the router that owns the highest range refined it with its present use of that range.

**Fix.** Under `read_cut` the value is the stored counter's. A long snapshot still shows the present value, as MySQL does.

**Cost.** The value is the end of the reserved ranges: 129 on all three routers for that cut.
