# R182: The limit on the catalog's size changes from one statement to the next

Verdict: fixed. Test: `RouterLimitsIT.catalogStopsGrowingBeforeItFillsTheHeap`

Found by CI, in K23's fix: after `CREATE TABLE` and `ALTER TABLE` had been refused, a temporary table of the same size was accepted.

**Cause.** Each check called `Runtime.maxMemory()`. The parallel collector, which small routers use, subtracts a survivor space from it, and resizes those spaces. A program with the test's heap options read
26 different values from 240 to 254 MiB, which moves the limit by five of the test's tables. The test had passed several full runs, so it shows this bug only now and then.

**Fix.** A router reads the value once. The other users of `maxMemory()` already read it once for each limit.

**Cost.** None.
