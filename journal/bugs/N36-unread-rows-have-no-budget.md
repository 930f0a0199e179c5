# N36: Rows that clients have not read end the router

Verdict: fixed. Test: `RouterLimitsIT.unreadRowsAreRefusedBeyondTheirBudget`, `ClientMemoryTest.rowIsChargedUntilItIsWritten`

Found by a model tester of the documented assumptions. 30 clients each selected a row of 16 MB and did not read it, and a router with a heap of 512 MiB ran out of direct memory.

**Cause.** A channel's writability only delays the next row. The statement had ended and released its memory while Netty still held the row.

**Fix.** An output buffer over 16 KiB is reserved before it is allocated, from a quarter of the heap's size, and released when its write completes or fails. A refusal ends that
statement or fetch with 9002. The budget is apart from that of commands, since it is direct memory, and a statement that echoes its text would otherwise count twice.

**Cost.** A result can end with 9002 after its first rows. A row over the budget gets 1226.
