# X: `bin/mvn verify` fails without MySQL

Verdict: fixed. Test: `OpenDifferenceIT.startMySql`

Found by a model that ran the tests without `.tools` and with `CI` unset. `OpenDifferenceIT` failed with `NullPointerException` where the README says that it is skipped.

**Cause.** JUnit runs `@AfterEach` after an assumption has failed in `@BeforeEach`, and that method used a client that was never opened.

**Fix.** The assumption is in `@BeforeAll`, which skips the class. CI always has MySQL, so only a run without it shows the bug.

**Cost.** None.
