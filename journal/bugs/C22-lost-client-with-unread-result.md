# C22: A lost client with an unread result holds its locks for 5 minutes

Verdict: fixed. Test: `PeerLivenessTest.peerWithUnreadDataIsStalledBeforeAnyProbeFails`, `StalledClientTest`

Found by reading the manual against the promise that a silent host is dropped in about 40 s.

## Cause

With a closed receive window the kernel sends no keepalive, and its window probes back off to one in 120 s. The router waited for two unanswered probes.

## Fix

A session on primaries is closed once data is waiting and its peer has acknowledged nothing for 40 s, whether or not a probe has failed. Between two probes nothing tells a lost host from a live one.

On real processes, a client that held a row lock and left 20 MB unread lost the lock after 100 s; on 8202c94 it still held it after 130 s. An idle holder and a stalled
reader of replicas kept their connections. A lost host itself was not run: the same check applies to it 40 s after its last acknowledgement.

## Cost

A live client whose transaction is on primaries is also closed, after it has read nothing for about 100 s. MySQL closes any such client after 60 s (`net_write_timeout`).
Readers of replicas, such as dumps, hold no lock and keep their 10 minutes; a lost one keeps its snapshot for up to 5.
