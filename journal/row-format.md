# Row and key format

## Problem

A point read has a budget of 16 µs of CPU, router and node together, and returns MySQL rows. ADD COLUMN must not
rewrite a table. Keys must sort as SQL values do, and the encodings of keys and shard hashes can never change.

## Rows

| Option | Read path | Cost |
|---|---|---|
| Binary values (varints, unscaled decimals, microseconds) | Each column is decoded and formatted for the text protocol | Smallest |
| MySQL text-protocol values (chosen) | Columns are copied | Larger numbers and dates; filters and the binary protocol parse them |

Measured on one order row (three BIGINTs, a DECIMAL, a short string and a DATETIME), in thread CPU time, three runs each,
with a throwaway loop on a busy 32-core EPYC:

| Format | Bytes | Stored row to text-protocol row |
|---|---|---|
| Binary prototype | 30 | 698, 360, 283 ns |
| Text | 62 | 68, 67, 67 ns |

Parsing all six text columns into objects, which the binary protocol or an UPDATE needs, takes 203, 334 and 353 ns.
So text saves 0.2 to 0.3 µs per row returned: about 2% of a point read, but most of the per-row formatting cost of a
scan. It doubles the size of a numeric row before block compression; the size on disk was not measured. Text also
leaves one encoding for storage, node results and the client, instead of two.

Columns are found by skipping length prefixes, and `StoredRow` remembers the offsets. An offset table would make that
constant-time, but would have to be stripped from each result. A row that ends early reads its missing columns from
`ColumnDefinition.absentValue`, which is all that ADD COLUMN needs. Rows repeat their key columns, because a collation
key cannot be decoded.

## Keys

One integer encoding (a length-and-sign byte, then the significant bytes) serves integers of every width, decimals
(unscaled), dates (microseconds), ENUM indexes and doubles (reordered bits). The id 1,000,000 takes 4 bytes instead of
the 9 of a fixed width with a NULL flag.

`WHERE id < 2.5` or `tiny = 300` must neither miss rows nor match extra ones. Converting the operand by the assignment
rules is wrong in both cases (it rounds, or fails). `KeyBounds` instead finds an encodable value with no column value
between it and the operand, and decides by comparing the two which side of that value's keys the boundary is on.
A property test checks range membership against plain comparison.

Whether an index may be used at all is not the planner's decision. The binder wraps an operand in a conversion whenever
the comparison's order is not the operand's own (`varchar_column = 1`, another collation, `<` on an ENUM), so a bare
column is always safe to seek and route on.

## Shard hash

Integers hash by value, so that `INT`, `BIGINT UNSIGNED` and `DECIMAL(10,2)` keys co-locate; strings by their collation
key. It is FNV-1a and the SplitMix64 finalizer, written out in 15 lines so that no library upgrade can move rows. The
shard is the high part of hash × shard count, so each shard owns one hash range. Over 256,000 keys with strides of 1,
256 and 2^32, as integers and as strings, all 256 shards were within 15% of the mean (`ShardHashTest`).
