# R157: An INSERT that the router repeats skips a generated id

Verdict: fixed. Test: `IdCounterTest.attemptWithOutdatedPlanUsesUpNoId`

Found by one failure of `AutoIncrementIT.alterTableLowersCounterToHighestRowOnEveryRouter`, which got 9 instead of 8. No id was repeated.

**Cause**, from reading, since that run left no trace. A statement is planned with one catalog, and takes its ids with the router's newest. If another thread publishes DDL in between, it takes the new counter's first id,
fails its guard, and is repeated with the next id. The unit test forces that order. A repetition after a conflict skips an id too.

**Fix.** An autocommit `INSERT` that fails with 1412 or 1213 releases its ids, unless another statement has taken later ones. In an open transaction they can stay locked, so it keeps them ([F130](F130-failed-insert-releases-locked-ids.md)).

**Cost.** None is known.
