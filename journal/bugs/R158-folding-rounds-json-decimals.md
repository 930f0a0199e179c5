# R158: A DECIMAL in a JSON value is rounded once the value is folded or passed to a subquery

Verdict: fixed. Tests: `framework_functions.txt`, `ValuesIT.jsonParameterBesideAColumnIsNormalized`

Found by a model tester of clients; 7db1afcd has it too. `JSON_CONTAINS(doc, JSON_OBJECT('amount', 1234567890.1234567891))` found only the first 16 rows of each shard, and a joined `UPDATE` stored 1234567890.1234567 and 19.9 for 19.90.

**Cause.** A document is text, and the form of its expression tells whether 1.50 in it is a `DECIMAL` or a client's `DOUBLE`. Constant folding and the parameters of subqueries changed that form.
The reverse happened too: a client's parameter beside a column in `COALESCE` passed for a normal document.

**Fix.** `JsonDecimals.preserveDecimals` marks a replacement at both rewrites, and a parameter that becomes a branch is normalized where the result is stored or makes a document.
The first attempt normalized it everywhere. The differential test showed that MySQL returns invalid text from such an `IF` unchanged.
Treating every JSON value as normal would be simpler, but a router of 7db1afcd sends its clients' text unchanged with that type. The marker uses only operators that 7db1afcd has, so no program format changes. Its nodes still round until they are upgraded.

**Damage.** Rounded numbers in stored documents cannot be told from those that a client sent.

**Cost.** One `COALESCE` per row for such a constant. Invalid JSON through `IFNULL` is now error 3141, as in MySQL.
