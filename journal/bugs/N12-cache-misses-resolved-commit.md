# N12: The cache returns half of a transfer

Verdict: fixed. Test: `CacheScenarioTest`, `ChangeIndexTest.incompleteListRestartsAWindowWhoseEndHasNotMoved`

Found by model testers of transactions and of client histories, with no fault. Beside two larger transactions, a read returned the credit of a
transfer without its debit, also with the transfer's token.

## Cause

A replica that could not list its changes said so by returning `start = end`. The router recognized that only because `start` differed from the end of its
window. A PREPARE of over 256 keys pins the end of successive lists, so the two were equal, and the incomplete list passed for an empty one. A smaller transaction
that resolved meanwhile left the in-doubt keys, and was never recorded.

## Fix

`Reply.Changes` has a flag, which both causes of an incomplete list clear (too many versions, and a position below the history). The window then restarts at its
end. The three list limits are now in `NodeLimits.KeyLists`, and the simulator draws small ones for most seeds; with the fixed limits, no seed ever ran this path.
The mutant is `cache-continues-incomplete-list`.

My first scenario passed with the mutant: its first list with the pinned end was already incomplete, and that restarts the window in the old code too. The
bug needs one complete list with that end before.

## Cost

Misses of the cache while such a PREPARE is in doubt. Not measured.
