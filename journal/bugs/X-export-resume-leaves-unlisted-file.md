# X-export: A resumed export of format version 1 keeps a file with repeated rows

Verdict: fixed. Test: `ExportFaultIT.resumeRewritesTheTablesThatFormatVersion1WroteDifferently`

That test failed once in a CI run: a table's directory had 4,114 rows, and its manifest 4,000. By reading, 8202c94 has the same code.

A file is published before the shard's state records it. After a kill between the two, a resumed export normally replaces that file. But one that returns to an earlier table deleted only the
recorded files, and with a larger `--file-size` it never reached the other one's name. A resumed shard now deletes that file first. The test plants it, so it no longer depends on the moment of the kill.
