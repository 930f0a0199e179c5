# F18: `export --site` does not return to its site

Verdict: fixed. Test: `ExportContinuationIT.exportReturnsToItsSite`

Found by a model tester of the operator's tools. After one refused page, an export read another site for the rest of its run.

The site chose only the first replica. While a reader is elsewhere, it now asks its site's replicas every 2 s whether one holds the cut and is no primary, and then returns. It asks in the background,
because trying a page on a lost site would cost a timeout each time.

Cost: up to one small request a second for each such shard.
