# F39: A user variable is rounded when it is compared with a TIME column

Verdict: fixed. Test: `TimeVariableTest.userVariableIsNotRoundedToTimeColumn`

Found by a model tester of this round's fixes. With `@t = '10:11:12.7'`, `t = @t` matched the row `10:11:13`. No release had the bug.

**Cause.** [F19](F19-small-value-differences.md)'s fix rounds constant text to the column's digits. A user variable is bound as a constant here, but is none in MySQL.

**Fix.** A string variable has its own operator, and an expression that contains one is not rounded.

**Cost.** MySQL does round the variable when it looks it up in an index. Since [F73](F73-indexed-time-beside-variable.md), cellgate does too.
