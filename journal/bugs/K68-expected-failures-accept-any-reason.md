# K68: Expected failures accept any failed assertion

Verdict: partly fixed. Test: `KnownBugExceptionTest`

Found by a model that read the history of the tests. A test that expected an `AssertionError` or a `DatabaseException` also passed if its setup failed, or if the bug became another wrong result.

**Fix.** `KnownBugException.runCheck` wraps the failure of one check, and only if its message matches the stated symptom. Nothing else can create that exception. It is in the test jar of `core`, so that all modules share it.
27 tests were changed to use it, and each still failed for its stated reason. The others already had an exception type of their own.

**Not done.** The 47 tests that replaced expected failures in the merge ([W8](W8-more-differences.md)) were not read again.
