# F136: One account can take all connections of a router

Verdict: fixed. Test: `AccountMemoryTest.accountLeavesConnectionsForOtherAccountsAndAdministrators`

Found by a model tester of clients, on 9fd846e0. Beside about 19,760 idle connections, 12 of 12 logins failed with 1040, also those of `root`.

**Cause.** Only accounts without rights had a limited share of the connections.

**Fix.** `ConnectionShares` counts logins by account. The last 1/16 of the limit is for accounts that hold less than 1/64 of it, and the last 1/64 for such administrators.
The limit includes that of open files (`RouterLimitsIT.accountAtDescriptorLimitLeavesConnectionsForAnother`), and the files of cursors leave the same reserve (`ClientMemoryTest.cursorFilesLeaveTheLoginReserve`).
Sockets that have not logged in are not counted, since they yield to new ones.

**Rejected by argument.** A reserve beyond the limit, as `SharedBudget` has: the limit of open files cannot be exceeded.

**What that cannot cover.** Sockets that arrive faster than the limit on connections each second still cause 1040. Under a small limit of open files, connections to nodes that the router opens later can use up the reserve.

**Cost.** One account gets at most 15/16 of the limit: 18,750 of 20,000. Its 1040 follows the password check.
