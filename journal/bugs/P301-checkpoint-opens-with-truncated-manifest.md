# P301: A checkpoint that is damaged while closed opens with older rows

Verdict: fixed. Test: `CheckpointDescriptorsTest.manifestThatIsTruncatedWhileClosedIsReportedAsCorruption`

Found by reading the fix of M001; no release has it. RocksDB takes a damaged end of a MANIFEST for a torn write, and opens the state before it. A checkpoint's end marker detects that, but was checked only
at a start. Once checkpoints were opened on demand, a later open could return rows from before the cut without an error.

**Fix.** A checkpoint remembers the size and fingerprint of its MANIFEST, and compares them at each open. On a difference the replica releases the cut, and another holder replaces it.

On real processes with a limit of 400 open files, two exports that b02c3719 had begun, one of a named cut and 16 long snapshots returned the right rows while a node with 83 checkpoints was killed.
After the checkpoints' MANIFESTs were truncated in two sites, an export was right too, and its cut had all its copies again within 15 s.
