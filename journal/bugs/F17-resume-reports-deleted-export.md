# F17: `export --resume` reports an export as complete although its files are gone

Verdict: fixed. Test: `ExportContinuationIT.resumeOfACompleteExportChecksItsFiles`

Found by a model tester of the operator's tools. A consumer had moved the table directories and left `manifest.json`. The next nightly `--resume` printed the previous night's counts and exited with 0.

A stored manifest was returned without the check of its files. It now gets that check, and the command says that the export was already complete, with its start time.

The fix has no cost.
