# Commit protocol

## Problem

Cross-shard writes must be atomic when any router or any site dies, and replicas must not be held up for long by an
undecided one: the site cut waits for it, and has only 3.5 s to give.

## Options

Round trips are between sites, 40 ms each, counted from a router that is not in the primaries' site.

| Design | Round trips before the client's answer | Recovery needs |
|---|---|---|
| Decision record on a coordinator shard | 4 (PREPARE 2, decision 2) | the coordinator shard |
| One participant logs the decision with its writes (Vitess) | 4 | that participant |
| **Committed if and only if every PREPARE is (chosen)** | 2 | every participant, or one that knows the outcome |

Only the last was built; the counts are arithmetic. Its price is that nobody may abort on a timeout. An abort is a
*fence*: a log entry on a participant that has not prepared, which makes its PREPARE impossible. The router and a
recovering participant then run the same rule (`CommitTally`), and neither decides anything.

## Decisions within it

- **The primary decides before it appends.** Applying an entry never fails, so followers need no lock table, and
  single-shard outcomes can be soft state. Storing those would have tripled the engine's writes for a one-row commit
  (the row, the outcome, and later its deletion).
- **A single-shard commit carries its statement's result.** When the reply is lost in a failover, the router asks the
  next primary, and gets either that result or a fence, after which it runs the statement again. An autocommit write
  therefore does not end in "outcome unknown" unless the shard stays without a primary.
- **Forgetting outcomes.** The plan was for each primary to ask its peers whether they had resolved. At full size that
  is over 100 peers per shard per minute. Routers already know each shard's resolved position, and the minimum over all
  shards proves that every commit below it is resolved everywhere. Trackers passed that number to nodes, so
  one failed shard stopped all deletion. [outcome-collection.md](outcome-collection.md) has what replaced it.
- **Recovery asks all five copies of a participant at once.** Following "not primary" hints sends the first question to
  the primary that has just vanished, and waits 2 s for the connection to time out.
- **Deadlocks.** Wound-wait and wait-die abort transactions that are merely queued on a hot row, which is the common case
  here. Edge-chasing probes abort only in a real cycle. A probe travels only toward older transactions, so exactly one
  member, the youngest, gets its own back. [deadlock-detection.md](deadlock-detection.md) has what replaced that rule.

## Executing and preparing in one request

An autocommit INSERT over several shards took three round trips: one to execute and two to prepare. `ExecuteAndPrepare` does both.

- **It never waits.** The other participants may be prepared already, and a PREPARE holds back every site cut and passes on no deadlock
  probe. On a lock, an intent, a newer row, an error or a full history, the shard logs a fence, and the router runs the statement again
  the old way. That costs a failed INSERT two more round trips. A router loop makes no attempt for 1 s after a failure, since a load that
  has filled the history would otherwise log every statement twice.
- **Only a plain INSERT uses it.** A PREPARE's reply can be lost and its transaction resolved by recovery, and the stored outcome has no
  room for an affected-row count. The router knows a plain INSERT's result in advance. UPDATEs also conflict far more often.
- **Up to three pages per shard.** My first version took one page. By arithmetic, the 1 MB statements of `mysqldump` are just above that
  on four shards. If another shard's abort overtakes a later page, that PREPARE stays in doubt until recovery, 700 ms later.
- **Its price.** An INSERT that is sent in the second or so before its router learns that a primary is gone now leaves PREPAREs on the other
  shards. They are fenced after the election. If the shard has lost its quorum, the client gets 9004 where it got 9003.

The simulator failed twice, both times because of my changes to it:

| Failure | Cause |
|---|---|
| `ConsistentCut`, once in 534 seeds | My sessions guarded a row on only one of their shards. A guard orders the two PREPAREs on its own shard, not the commit positions; [the catalog](catalog.md) allows for that, and the check assumes a guard on every participant |
| `Liveness`, once in 18,701 seeds | My small batches also applied to the disk, at 4 entries per fsync of 10 to 20 ms. Transactions whose snapshot is a lease ahead of the last commit request 200 empty entries a second, so the log never caught up. The limit now applies only to messages |

`direct-prepare-ignores-snapshot` survived 3,000 seeds while the sessions only appended under a lock, for which an old snapshot is harmless.
With a read before the write, seed 4 catches it.

## Snapshots of read-write transactions

A version above the snapshot may have been acknowledged before the transaction began, since clocks differ. My first
bound for "may have been" was the primary's clock at first contact. That makes every write of the last 20 ms (the
one-way delay) force a snapshot move. An acknowledged write is committed, so the bound is the primary's *committed*
position, which trails its clock by a round trip and is usually below the snapshot.

Moving a snapshot was to be a separate request before the statement's retry. It is the same `Execute` request with no
program, sent in parallel with the retry, which saves a round trip. A transaction on one shard has nothing to
validate elsewhere, and the node moves its snapshot without asking.

One hole found on paper: a transaction locks a row on shard 1, loses that lock in a failover, moves its snapshot on
shard 2, and commits without writing. No PREPARE notices the lost lock, and it has seen two points in time. I made such a
commit confirm its locks. That was too late: the client had already seen the rows. A second fix covered `FOR UPDATE`
queries, and two simulator seeds in 100,000 then showed the same through writes. Now every move of a snapshot is confirmed
by every shard where the transaction holds a lock, in the same round trip as the retry. A cross-shard transaction whose
later statement meets a newer row pays one more round trip for it; I had been saving that at the cost of a promise.
