# B16: Error 1213 where InnoDB commits

Verdict: breaks no promise.

Found by reading the manual. The promise is that a committed outcome is one of InnoDB's or a serializable one, and that anything else is 1213. Each case rolls the whole transaction back, and a retry is safe.

| Case | Why it stays |
|---|---|
| A would-be lost update at `REPEATABLE READ` | InnoDB commits a write that rests on an outdated read. Refusing it is the safer outcome |
| Two statements lock the same shards in parallel | One order would cost a round trip per shard. The deadlock is found at once since C1, and the router retries a first statement |
| A writer finds its row by a plain scan | The read set holds the scanned range and not its filter, so a change to any row there forbids moving the snapshot |
| A commit after DDL on its table | DDL would have to wait for every router's transactions, and so for a lost site |
| A snapshot is over 60 s old, or 7 s if memory is short | History is held in bounded memory. Younger snapshots were also affected, which N68 fixes |

The fixes of N45, N46 and N54 each add a case, which their files and `docs/consistency.md` name.
