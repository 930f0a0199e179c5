# F1: An export lacks rows that were acknowledged before its start_time

Verdict: fixed. Test: `ExportStartTimeIT.exportHasEveryRowThatWasAcknowledgedBeforeItsStartTime`

Found by a model tester of the operator's tools. An incremental job that continued from the previous `start_time`, which is also the filter's `NOW()`, never exported up to 3 s of rows.

The export read the clock after every holder had stored the cut. It now reads it before it chooses the cut.

The fix has no cost. A row's `CURRENT_TIMESTAMP` still precedes its commit, so such a job needs an overlap in any case.
