# Bugs that `verify` found

## A transaction that lost a lock saw half of another transaction

**Seen** in the first run with faults (3 minutes, 95,217 operations), and once more in the next 759,810, as `FRACTURED_READ`
and `DEPENDENCY_CYCLE`. A transaction read list 1014 with `FOR UPDATE`. That shard's primary was killed, and a writer
appended to 1014 and 1010. The transaction then read 1010, on another shard, and saw the append. Its `COMMIT` got 1213.

**Root cause.** When a snapshot moves forward, the router asks every shard with reads to confirm them. Locked rows were not
reads, because a lock keeps them current. That is true only while the lock exists, and that was confirmed only at commit.
Nothing wrong could commit, but the client had already received the rows.

**Options.** Confirming every shard that holds a lock would add a round trip whenever a cross-shard write queues for a hot
row, while it holds that row. Instead, a shard reports reads if a statement that wrote nothing returned a locked row or the
transaction's own write. Transactions that only write pay nothing. Neither cost was measured.

**Test.** `CommitScenarioTest.transactionThatLostALockDoesNotSeeHalfOfTheNextWriter` fails without the fix.

## Error 9006 was not documented

A long snapshot fails with 9006 when both copies that froze one of its shards have crashed. That is right, but the code was
in no table of errors, so `UNDOCUMENTED_ERROR` reported it. It is now in docs/clients.md, and the checker accepts it.

## TLS handshakes ran on the event loop

**Seen** on separate machines, after a power loss on all of them. A new primary stepped down after 1.2 s with every copy
running, and nodes logged aborted handshakes for 16 s after the last site had listened.

**Root cause**, from the logs and the code, without a profile. Every peer reconnects at once, to JVMs that have compiled
nothing yet, and each handshake's cryptography ran on the loop that also sends heartbeats. The 2 s silence timeout also
applied during the handshake, where no bytes reach the connection, so a slow one was abandoned and computed again.

**Fix.** Handshake tasks run on their own thread, and a connected socket gets the 8 s handshake timeout. The logged
"Unexpected exception" first looked like a failed session resumption; the JDK's source shows it to be a failed decryption,
which fits the plaintext alert of a client that gave up.
