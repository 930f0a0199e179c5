# N35: An account without rights takes a router's command memory

Verdict: partly fixed. Test: `ClientMemoryTest.payloadIsChargedAsItArrives`, `AccountMemoryTest`, and `SharedBudgetTest`, in which `seventyThreeOwnersLeaveAShare` is expected to fail

Found by a model tester of clients. About 20 connections each sent only the header of a 16 MB packet. Every other account then got 9002 for large commands and
prepares, and Connector/J, which hides an error of PREPARE, committed half a transfer.

**Cause.** A header reserved its announced length, a partial packet had no timeout, and the budget was one pool for all accounts.

**Fix.** A payload grows with the bytes that arrive, and `net_read_timeout` ends a stalled one. `SharedBudget` counts by account: when a budget is full, an account that holds
under a 64th still gets memory from a reserve of an eighth, and all accounts without rights together get one 64th. Query memory, unread rows, transactions and long snapshots use
the same class, and accounts without rights get a 64th of the connections.

Listing [the router's resources](../router-allocations.md) showed two more that such an account could fill: savepoint names and the messages of warnings had no length limit.

| Rejected | Why |
|---|---|
| Cap each account at a fraction of the budget | Most routers serve one account, which would lose the rest, and two accounts would still take all |
| Keep the 16 KiB limit for accounts without rights | A router learns of a GRANT up to 1 s late, and would close such a connection for an ordinary command |

**Cost.** Each budget can be exceeded by an eighth. A large payload is copied as it grows.

## Several accounts

Nine accounts with rights could use up a budget and its reserve together. A second reserve of a 64th now serves accounts that hold under a 4,096th: 128 KiB of command memory and 341 KiB of query memory with a heap of 4 GiB.
`seventyTwoOwnersLeaveAMinimalShare` shows it on the budget alone. Budgets of under 4,033 permits, such as the 16 long snapshots, get no second reserve.

**Cost.** A budget can be exceeded by 9/64 instead of an eighth, which also adds 128 and 512 MiB to the files below.

**What is left.** 73 accounts can use up both reserves. No finite reserve has a share for any number of accounts, so the rest of the fix is to take memory back by ending another account's statements. That was not built.

## Temporary files

Found by a model, by reading. One account could take all 8 GiB of cursor files, all descriptors for such files, or all 32 GiB of spill files, and other accounts got 1114.

Both kinds of space are now a `SharedBudget`. The last 16th of the descriptors for cursor files is for accounts that hold under a 64th.
`CursorShareTest` and `SpillShareTest` show it with small capacities; the default sizes were not filled.

**Cost.** The files can take an eighth more disk: 9 and 36 GiB. Accounts without rights together get 128 and 512 MiB.
