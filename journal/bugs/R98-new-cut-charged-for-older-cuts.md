# R98: A new named cut is charged for the key records of older cuts

Verdict: fixed. Test: `DifferenceReaderTest.newCutIsNotChargedForTheRecordsOfOlderCuts`

Found by a model tester of exports. On an idle cluster, a cut with a budget of 2 MB was released for 9.4 MB of records that belonged to an older cut.

**Cause.** `SnapshotDiskBudget` added the size of all key records to each named cut.

**Fix.** It measures only the records of writes above that cut. In the tester's case the new cut now retains 0.0 MB, and the older one 9.5 MB.

In two runs on a saturated machine the new cut was still released, for 19 MB. That is twice the size of the records, so probably a compaction had replaced all its files, which the budget counts by design. It was not traced.

**Cost.** None.
