# X-identity: A starting process is taken for its predecessor

Verdict: fixed. Test: `DataDirectoryTest.processThatHasNotWrittenItsPidIsNotTakenForItsPredecessor`

Found when one of ten runs of `NodeIdentityIT` on a loaded machine failed with "processes did not stop", right after a start. The cause is by reading.

A process locked its directory and then wrote its pid. In between, the lock file and the `listening` file both had the predecessor's pid, so `cluster start` could return early, and `cluster down` signal that pid instead.
The process now locks all but the first byte, writes its pid, and then locks the first byte, which is the only one that `findPid` tests.

The fix has no cost.
