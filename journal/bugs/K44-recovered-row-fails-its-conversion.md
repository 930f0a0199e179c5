# K44: A recovered row that does not fit a converted column cannot be read or updated

Verdict: partly fixed. Test: `CatalogRepairTest.rowThatFailsItsConversionCanBeCorrected`; expected to fail: `rowThatFailsItsConversionCanBeCorrectedByAJoin`

Found by reading, and shown by that test. A shard lost `UPDATE u SET amount = '1'` and `MODIFY amount INT`, so its rows have the text `none`. Reading that column gives error 1366, and so did every `UPDATE` of the row.
`DELETE` failed if the table had a global index.

**Cause.** Rows are converted when they are read, and these writes read all columns.

**Fix.** A `DELETE` that the router computes does not select a converted column that no index has. An `UPDATE` on a node ignores the failure of such a column if it only overwrites it.
Selecting only the key columns for every `DELETE` was rejected, because that would change the plans and locks of all of them.

**Left.** A write with a join or subquery, an upsert, and an `UPDATE` that involves other shards still read all columns. An indexed column's value is needed to remove its entry.

**Not done.** Reading such a value as NULL would hide it. The repair cannot restore the older type, since the other shards have rows of the newer one.
