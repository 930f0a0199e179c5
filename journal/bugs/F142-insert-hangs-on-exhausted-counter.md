# F142: an INSERT never returns if another router has exhausted the AUTO_INCREMENT counter

Verdict: fixed. Test: `SharedCatalogTest.reportsExhaustionWhenAnotherRouterReservedLastValue`

Found by a model tester of the operator's commands, on fa36eac2; 8202c94 has it too. Once one router's range ended at the column's maximum, an insert with a generated
value through another router got no response instead of 1467, for 6 of 6 tables.

Cause: `IdSequence.chooseAction` reported exhaustion only if its own range was used up to the maximum. A reservation at the maximum adds no values, so it reserved again without end.

Fix: `IdRange.isExhausted` also holds if the counter is at the maximum and the range lacks the requested values. The test's five cases fail without it. No other fix was tried.
In one rerun on real processes, all six inserts got 1467.

Cost: a router returns 1467 while another may still have unused values in its range.
