# Prefix and expression indexes

| Option | Outcome |
|---|---|
| Truncate values when a key is encoded | Not built. Every use of an index's columns (order, covering, uniqueness, routing, foreign keys) would need to know, and expressions would still be missing |
| Index the whole column unless the key is unique | Not built. `TEXT` keys would have no bound |
| **A hidden generated column for each such part** | Chosen, by reasoning. Writes, jobs and global indexes are unchanged. The value is stored a second time in the row |

The planner derives conditions on the hidden column, seeks with them, and keeps the original as a filter. As in MySQL, a prefix counts characters, so a seek misses a value that is equal only through an expansion
across the prefix's end, such as `straße` for `strasse` with five characters. `key_parts.txt` shows MySQL doing the same.

Literals become parameters before planning, so `a + 1` does not match its index. JSON paths now stay in a statement's shape for that reason. Planning again with the literals' values was not built: it would bypass the plan cache.

After `MODIFY` changes the collation of a column, MySQL keeps the old collation for an expression index on it, so `UNIQUE ((LOWER(s)))` still finds `e` equal to `é` under `utf8mb4_0900_bin`.
A table that is created from its `SHOW CREATE TABLE` does not. cellgate builds the index again with the new collation.
