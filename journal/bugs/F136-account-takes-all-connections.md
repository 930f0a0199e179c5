# F136: One account can take all connections of a router

Verdict: partly fixed. Test: `AccountMemoryTest.accountLeavesConnectionsForOtherAccountsAndAdministrators`, and `PendingLoginsTest`, in which `floodYieldsToAClientOfItsOwnAddress` and `floodOfManyAddressesYieldsAtOnce` are expected to fail

Found by a model tester of clients, on 9fd846e0. Beside about 19,760 idle connections, 12 of 12 logins failed with 1040, also those of `root`.

**Cause.** Only accounts without rights had a limited share of the connections.

**Fix.** `ConnectionShares` counts logins by account. The last 1/16 of the limit is for accounts that hold less than 1/64 of it, and the last 1/64 for such administrators.
The limit includes that of open files (`RouterLimitsIT.accountAtDescriptorLimitLeavesConnectionsForAnother`), and the files of cursors leave the same reserve (`ClientMemoryTest.cursorFilesLeaveTheLoginReserve`).
Sockets that have not logged in are not counted, since they yield to new ones.

**Rejected by argument.** A reserve beyond the limit, as `SharedBudget` has: the limit of open files cannot be exceeded.

**A flood before login.** A socket yielded only after 1 s, so faster arrivals still gave others 1040. The oldest now yields at once to another address, if its own address has eight of the 64 oldest pending logins of its thread
(`ConnectionMemoryTest.socketsOfOneAddressYieldToAnotherAddressAtOnce`). On a full router, a host that opens many connections at once can therefore lose one before its login.
Those eight first had to be in a row, which two addresses in turn avoided. `floodOfFewAddressesYieldsAtOnce` covers up to eight.
A model tester then got 1040 for 41 of 88 logins beside eight addresses, because real arrivals are uneven and only the oldest login's address was counted. Now the oldest login of any such address yields,
and never to another such address (`floodYieldsAlthoughTheOldestLoginIsOfAnotherAddress`). The tester's script then had no 1040.

**What that cannot cover.** A flood from the victim's own address, as behind a proxy, or from more than eight addresses in turn, still causes 1040: before a login, only the address tells clients apart.
Letting the oldest yield at any age was rejected by argument: a flood could then close the logins of other addresses (`youngLoginDoesNotYieldToAFlood`), and a burst of real logins would close each other instead of getting 1040.
Under a small limit of open files, connections to nodes that the router opens later can use up the reserve.

**Cost.** One account gets at most 15/16 of the limit: 18,750 of 20,000. Its 1040 follows the password check.
