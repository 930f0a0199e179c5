# X: Many connections end or block a router with small allocations

Verdict: fixed. Test: `ConnectionMemoryTest`, `ClientMemoryTest.cursorFileLeavesDescriptorsForTheProcessAndConnections`, `unreadSmallResponsesAreChargedAndCloseTheConnectionWithoutMemory`

Found by a model, by reading, and then tried on a real router with a heap of 160 MiB or 900 descriptors, and one account. Each allocation had a bound for a connection, but no budget added them up.

| Each connection | Before | After |
|---|---|---|
| Sets 1,000 savepoints with long names | Out of memory at 258 connections | Refused after 34 connections |
| Leaves 1,024 warnings | Out of memory at 281 | 700 connections; others are served |
| Sends most of a 16,000-byte command | Out of memory at 6,809 | 12,000 connections; others are served |
| Pipelines queries and reads nothing | 2,000 did no harm | 4,000 did no harm |
| Is idle | 19,000 did no harm | Not run again |
| Never logs in (900 sockets) | Every login gets 1040 | Logins succeed |
| One connection opens large cursors | 674 cursors; every login gets 1040 | 169 cursors; logins succeed |

[The list of allocations](../router-allocations.md) has the new budgets, and what still has none. Bytes that have been read or written cannot be refused singly, so their connection is closed.
A statement may have committed when its warnings find no memory, so only their list is [truncated](X-session-show-warnings-looks-like-rollback.md).

Deriving the limit on connections from the heap would be simpler, but at the worst case of about 256 KiB each, the promised 20,000 would need 5 GiB. It was [derived later](X-routers-uncharged-allocations.md), from the 40 KiB that no budget covers.

**Cost.** A pipelining client takes a lock of the process for each read. One account can still take all connections, and all files of cursors. Sockets that arrive faster than the limit on connections each second still cause 1040.

A second model checked the tests of unread responses. The existing one fails without the charge (mutant `unread-responses-are-not-charged`), and without the close. None failed without the check that a response
is still queued, so it added `ClientMemoryTest.smallResponseThatIsSentAtOnceNeedsNoMemory`, which does.

**A test that failed.** `RouterLimitsIT.connectionsBeyondDescriptorLimitAreRefused` opened sockets without a login, which this fix closes for new ones after 1 s. On a busy machine none was refused.
Its connections now log in, so the refusal does not depend on their rate. A second model read the change: the limit is the same, and the test now also requires code 1040.
