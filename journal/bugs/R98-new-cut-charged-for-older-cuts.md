# R98: A new named cut is charged for the key records of older cuts

Verdict: fixed. Test: `DifferenceReaderTest.newCutIsNotChargedForTheRecordsOfOlderCuts`

Found by a model tester of exports. On an idle cluster, a cut with a budget of 2 MB was released for 9.4 MB of records that belonged to an older cut.

**Cause.** `SnapshotDiskBudget` added the size of all key records to each named cut.

**Fix.** It measures only the records of writes above that cut.

**Cost.** None.
