# R8: ON DELETE CASCADE follows an orphaned index entry of 711bf83, and deletes another parent's child

Verdict: fixed. Test: `OrphanedEntryTest`

Found by a model tester of upgrades. An order moved from buyer 2 to buyer 4, and deleting buyer 2 deleted it. With `RESTRICT`, a buyer without orders could not be deleted.
If the `ENUM` was the shard key, a restore into another shard count failed with "cannot restore key".

**Cause.** [W12](W12-data-of-the-first-release.md) made scans and exports skip the entries with the member index -1. The search for children, the scan for the highest id and `EntryPlacement` still used them.

**Fix.** The router drops such entries before it decides whether it has found a child, so `RESTRICT` reads on behind a page of them. It also compares a child's reference with the parent's key before it changes that child.
`MaxIdScan` skips them. A restore puts an entry with an unknown shard key on any shard, where every reader skips it.

Skipping them on the node was rejected: its request has the parent's definition, not the child's.

**Cost.** Two key encodings for each cascaded row. No format changes.
