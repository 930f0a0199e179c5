# K34: The row ids of DROP PRIMARY KEY can collide

Verdict: open. Test: `RowCopyTest.distinctKeysGetDistinctRowIds` (expected to fail)

Known issue: `DROP PRIMARY KEY` fails with 1062 about once in 2,000 runs on 100 million rows. The table is unchanged; repeat the statement.

Found by a model, by reading. A search with Pollard's rho method found the test's two `BIGINT` keys in under three minutes on one core. The next job gives them distinct ids.

**Cause.** A row id is a hash of the old key and the job's id, and has 63 bits.

**Rejected by reasoning.** Probing for a free id does not work: a write beside the job deletes a row's copy by computing its id again, and so does `LostCopy` after a forced recovery, when the job's markers are gone.

**Attempt.** [`integer-keys-as-row-ids.patch`](../alternatives/integer-keys-as-row-ids.patch) uses the complement of a key that is one nonnegative integer. The test then passes, but a second unit test shows that a row gets another id than 7db1afcd computes.
By reading, a job that spans an upgrade would then miss the copies that it must delete, so the stored job needs a new field. Other keys, with more than 63 bits, would still collide. It was not kept.
