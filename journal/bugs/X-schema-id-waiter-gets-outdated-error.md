# X-schema: A waiter for an id range gets the 1412 of an outdated statement

Verdict: fixed. Test: `SharedCatalogTest.waiterWithCurrentTableVersionOutlastsOutdatedReservation`

A model tester's lead, by reading; the test reproduced it. A router runs one reservation per table at a time, under the table version of the first request, and gave its
error to all waiters. After `ALTER TABLE`, an insert with the current definition could get 1412.

A waiter with a later table version now makes its own attempt after a 1412. Other errors still reach all waiters, since each would otherwise wait for its own timeout in turn.
So a waiter can still get the 9003 of a shard that only the first request needed. By reading, that is only a refusal: the waiter has taken no id, and a retry makes a new attempt. No cost.
