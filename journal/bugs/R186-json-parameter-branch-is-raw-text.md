# R186: A JSON parameter in COALESCE, IF or CASE is compared as the client's text

Verdict: fixed. Test: `values.txt`

Found by a model tester of clients; 7db1afcd has it too. `WHERE j = COALESCE(?, j)` found no row if the parameter's keys were not in MySQL's order, and `DELETE ... WHERE j <> COALESCE(?, j)` deleted the equal row.

**Cause.** The fix of [R158](R158-folding-rounds-json-decimals.md) normalized such a branch only in a list of uses, which lacked comparisons, casts, subqueries and set operations.

**Fix.** The branch is normalized when it is bound, and `JsonParameters.restoreClientText` undoes that where MySQL reads it as text: in a string function, a text column and a result without a temporary table.
A use that is overlooked now gives the same document in another spelling, instead of another result.

70 forms were compared with MySQL, each with two choices and two values. 35 differed before, and four after.

**Left.** `GROUP_CONCAT` keeps the client's text, and MySQL does not. The reverse holds for a subquery without `FROM`, and for `INSERT ... SELECT` into a text column; these two agreed before. Arithmetic on invalid JSON is error 3141, and 0 in MySQL.

**Cost.** The parameter is parsed twice.

**Regression.** A model tester of the fix found error 3141 for `COALESCE(j->'$.name', ?)` with a text default, under `GROUP BY` of a primary key and in an assignment to an `ENUM`. Both keep the client's text again.
If the join has no index, MySQL gives 3141, and here the text is returned, as before the fix. Other `GROUP BY` lists are still normalized.
