# R99: `export --since` ignores `--rate` for unchanged rows

Verdict: fixed. Test: `IncrementalExportIT.unchangedRowsCountAsRead`

Found by a model tester of exports. With rows of 100 KB that were written back unchanged, nodes read 60 MB in 0.5 s instead of 15 s.

**Cause.** `DifferenceReader` reports two equal values as a tombstone, which counted 256 bytes against the rate and the page size.

**Fix.** The cursor reports the bytes that it compared, and `ExportProgram` counts them.

**Cost.** An increment from a holder that received its cut as a copy reads both cuts, and so takes twice as long as a full export at the same rate.
