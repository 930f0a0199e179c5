# N19: An upsert with id = VALUES(id) gives one generated id to two rows

Verdict: fixed. Test: `IdCounterTest.upsertDoesNotPassOnAnIdThatItsUpdateStored`

Found by a model tester of SQL. A multi-row upsert stored ids 3, 2, 3, 4 where MySQL stores 3, 2, 4, 5.

**Cause.** The id of every row that was not inserted went to the next row, although its update had stored it.

**Fix.** An update that stores its row's generated id uses that id up. An update that stores the id generated for another, inserted row, as a constant can, fails
with 1869, as in MySQL (`upsertThatAssignsTheIdOfAnInsertedRowIsRefused`).

**Cost.** None for other statements.
