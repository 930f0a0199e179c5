# Estimating the sizes of tables

**Problem.** `TABLE_ROWS`, `DATA_LENGTH` and `INDEX_LENGTH` were 0 for every table, which a model tester took for a wrong answer. Nothing counts rows as they are written.

| Option | Verdict, by reasoning unless it has figures |
|---|---|
| The row count of `ANALYZE TABLE` | Absent after a load, and it has no bytes. Kept as the fallback |
| A counter for each table and shard | A hot key in every write |
| RocksDB's approximate sizes | Compressed bytes without the last minute's writes, and no rows. The call blocks, so no shard program can make it |
| **Random descents through the key space** | Chosen. It needs only seeks, so it runs at a cut like any read |

`RangeSample` divides a range by the first byte in which its keys differ, continues in a random part, and multiplies the final count by the numbers of parts. That is unbiased for any keys, which decide only the variance.

The first design halved a range by bits, and chose a half by the width and density of its keys. It was better for integers, and failed for text: collation weights are spread unevenly, so widths say little.
It also estimated 872 of 20,000 binary keys, until it omitted the 0xFF that follows each zero in their encoding.
The table has the 5th and 95th percentile of estimate over truth, in 100 estimates for 500,000 keys in a sorted set.

| Keys | By bits, 16 samples of 35 seeks | By bytes, 16 samples of 45 to 85 seeks | **By bytes, 64 samples** |
|---|---|---|---|
| Ascending integers | 0.73 to 1.29 | 0.29 to 2.09 | 0.67 to 1.44 |
| Seven groups of them | 0.71 to 1.32 | 0.32 to 1.68 | 0.65 to 1.48 |
| Groups of very uneven size | 0.52 to 1.96 | 0.27 to 3.30 | 0.45 to 2.65 |
| Hexadecimal text in the default collation | 0.05 to 3.14 | 0.83 to 1.14 | 0.92 to 1.07 |
| Numbered e-mail addresses, as bytes | 0.72 to 1.45 | 0.47 to 1.67 | 0.73 to 1.36 |

A statement takes at most about 4,096 samples, and at least one of each index. It samples every table of its database or of the cluster, whatever its `WHERE` says, but only if it names a size column or `*`. Dump programs get no sizes.
With many tables, only some shards are sampled, so a table of a few rows can show 0.
