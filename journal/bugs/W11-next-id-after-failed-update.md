# W11: The next id after a failed UPDATE is not MySQL's

Verdict: fixed. Test: `IdCounterTest.failedUpdateMovesTheNextIdPastWhatItAssigned`

Found by the differential test, and reproduced by a model tester of SQL (part of N34). `UPDATE t SET id = 50` failed on its second row, and the next id was 3 instead of 51.

**Cause.** A page that failed returned only its error, so the router never claimed the ids that earlier rows had got.

**Fix.** An UPDATE that assigns the `AUTO_INCREMENT` column returns a row's error with the page's ids. The router claims them and then fails the statement.
Shards run in parallel, so rows of other shards count even if MySQL would not have reached them.

**Cost.** One byte per page of an UPDATE or DELETE.
