# N54: JSON trees are in no budget (C8)

Verdict: fixed. Test: `EvaluationCostTest.documentWithTooManyTokensIsStoredButNotParsedToATree`

Found by a model tester of limits. Comparing a stored document of 20 MB of empty arrays with itself ended a node with `OutOfMemoryError`.

**Cause.** A tree took about 48 bytes for each character, and only the text was counted.

**Fix.** Assignments, `CAST` and `JSON_VALID` work on the token stream, and hold only the members of open objects, at most 1,000,000. Other functions and
comparisons build a tree of at most 2,000,000 tokens, and are charged its steps. Beyond either limit the statement gets 3170, which `JSON_VALID` does not take for an invalid document.

Charging trees to the budget of 96 MiB was rejected: it would have refused a dump's `INSERT` of many small documents, whose trees never exist together.

**Cost.** A larger document can be stored and read, but not searched or compared.
