# R34: An account's `read_mode = 'primary'` becomes `'replica'`

Verdict: fixed. Test: `AccountRulesTest.primaryReadModeOfReaderBecomesStrong`

Found by a model tester of promises. 29 of 40 reads of an account with only `SELECT` missed a write.

**Cause.** `AccountDefaults` removed the value, since reads on primaries need write rights.

**Fix.** It becomes `'strong'`, which is as fresh.

**Cost.** Those reads pay for a strong cut.
