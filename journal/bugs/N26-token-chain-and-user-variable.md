# N26: A token beside rows, AND CHAIN, and a date in a user variable

Verdict: fixed. Test: `SessionRulesTest.tokenBesideRowsNeedsChosenCut`, `SessionRulesTest.chainAfterLongSnapshotKeepsAccessMode`, `UserVariableIT`

Found by a model tester of clients, with no fault.

| Symptom | Cause | Fix |
|---|---|---|
| The token of `SELECT value, @@position_token FROM ...` led to an older `value` | It is evaluated before the cut is chosen | Error 1568, unless the read-only transaction already has its cut |
| A write succeeded after `READ ONLY, WITH CONSISTENT SNAPSHOT` and `COMMIT AND CHAIN` | A long snapshot recorded no characteristics | It records them as `BEGIN` does |
| `@day + 0` was 20200102, and 2020 in MySQL | The variable kept the temporal type | It stores a string. Likewise a `FLOAT` becomes a `DOUBLE`, and a hexadecimal literal a binary string |

## Cost

A client that selected the token beside rows needs a second statement.
