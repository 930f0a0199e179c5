# K44: A recovered row that does not fit a converted column cannot be read or updated

Verdict: open. Test: `CatalogRepairTest.rowThatFailsItsConversionCanBeCorrected` (expected to fail)

Found by reading, and shown by that test. A shard lost `UPDATE u SET amount = '1'` and `MODIFY amount INT`, so its rows have the text `none`. Reading that column gives error 1366, and so does every `UPDATE` of the row.
`DELETE` works unless the table has a global index.

**Cause.** Rows are converted when they are read, and these writes read all columns.

**Not done.** Reading such a value as NULL would hide it. The repair cannot restore the older type, since the other shards have rows of the newer one.
