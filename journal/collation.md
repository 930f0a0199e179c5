# Collations

## Problem

Applications expect `'Alice' = 'alice'`, as in MySQL. A collation's key is stored in every index and decides a row's
shard, so a JDK or library upgrade that changes one weight silently loses rows.

## Options

| Option | Verdict |
|---|---|
| `java.text.Collator`, or `Normalizer` and case folding | Rejected without a trial: both follow the JDK's Unicode version, and neither is a MySQL collation |
| ICU4J | Rejected without a trial: its sort keys are not stable between versions, so the version could never be upgraded |
| Weight tables in the repository | Chosen |

`sql/src/build/generate_weight_tables.py` asks MariaDB 10.11 for the `WEIGHT_STRING` of all 1,112,064 code points and
stores runs of consecutive weights, so the Java code needs no rules for implicit weights. The three tables take 45 KB,
21 KB and 2 KB. `KeysTest` pins a hash of every code point's key in every collation.

The first plan for `utf8mb4_0900_ai_ci` was Unicode 9's `allkeys.txt`, but no copy was at hand, and no MySQL 8 to check
it against. The table is MariaDB's `utf8mb4_uca1400_nopad_ai_ci`, the same algorithm on Unicode 14. Characters that
Unicode added or moved since version 9 therefore sort differently from MySQL 8. Contractions (sequences with a weight
of their own) are not implemented.

## Unicode 9's weights

With MySQL 8.4.2 at hand, the script read all 1,112,064 code points from it. Its tables for `utf8mb4_general_ci` and `utf8mb4_unicode_ci` are
byte for byte the stored ones. `utf8mb4_0900_ai_ci` got a new table and ordinal. Three sequences that DUCET contracts (`l·`, `И` with a breve, Thai `เก`)
have the weights of their characters in MySQL, so contractions stay out.

| Option | Verdict |
|---|---|
| Rewrite keys on upgrade | Rejected: rows would change shards, and distinct keys could collide |
| Keep the old ordinal under MariaDB's name for those weights | Chosen. A dump reloads unchanged, and one replacement migrates it |
| New tables inherit an old database's default | Rejected: they would differ from MySQL without anyone asking for it. A database's default is read as the new collation; the price is 1235 for a join of old and new string shard keys |
| Refuse comparisons of old and new columns | Not needed: both were declared `utf8mb4_0900_ai_ci`, so its weights give MySQL's result |

`utf8mb3` and `ascii` have collations of their own, which share the `utf8mb4` tables. `Collation.includes` lets such a column be compared and joined with its
superset without a conversion.

## PAD SPACE

Trimming trailing spaces gives the right equality but the wrong order: `'a\t'` sorts below `'a'`, because `'a'` is
padded with spaces and a tab is below a space. So each space in a key is followed by a byte that says whether the next
other character is below or above a space, and the key ends with a space and a byte between those two. `CollationTest`
checks this against really padded strings.

`Collation.compare` compares keys, so an index and a filter cannot disagree.
