# R54: One connection uses up its router's temporary tables

Verdict: fixed. Test: `TemporaryTableTest.droppedTablesOfOneTransactionLeaveRoomForOthers`, `droppedTablesInUseCountForTheirConnection`, `oneAccountCannotTakeAllTablesOfARouter`

Found by a model tester of drivers. After 256 creations and drops in one transaction, every account got 1226.

**Cause.** A dropped table was held until its transaction ended, and counted only for the router.

**Fix.** A table that the transaction has not used is released at once. A connection holds at most 128, including dropped ones. The router's limit is a `SharedBudget`, with a reserve for other accounts.

**Cost.** One transaction can use 128 temporary tables in turn, instead of 256.
