# Moving clients between routers

## Problem

With its site cut off, a HikariCP pool stayed on the isolated router for all 60 s: statements failed with 9001, but pings succeeded, so the connections
counted as valid. A rolling restart closed connections that were in use. And 10,000 TLS logins raised other clients' p99 to 4.6 s.

## A router that cannot serve

Drivers move only on SQLSTATE class 08. So such a router closes connections, and refuses logins with 1053 (`08S01`), before it checks the password.
It does so only if it can read no shard, since one lost shard would close all routers. After a pause of its own every replica looks silent, so it first waits for reports.

The first version took 9.3 s to move a pool. The pool's socket timeout of 5 s fired just before the router gave up, the new login went to the same router, and there it waited
4 s for the account lease. Waiting logins are now refused too.

| Fault of the applications' site | HikariCP with three routers | Through HAProxy |
|---|---|---|
| Killed | 0.2 s | 0.8 s |
| Cut off | 5.6 s | 6.3 s |
| Paused, so that no reset arrives | 6.3 s | At most 6.3 s |

These are single runs of `ClientFailoverIT` on a busy machine, with 3 shards and 3 threads per pool, until every thread had a success. HAProxy's time is read after the other's.

## A router that stops

The MySQL protocol has no way to ask a client to reconnect, and HikariCP pings only a connection that has been idle for 500 ms. These options were compared on paper:

| Option | Result |
|---|---|
| Close each connection between transactions | One error for every busy connection |
| Close idle connections at once | An error if the application holds a connection while it does other work |
| Have the pool ping on every borrow (`aliveBypassWindowMs=0`) | A round trip per request, for ever |
| **Refuse logins, fail pings, and wait (chosen)** | Idle connections leave at their next use, and busy ones at `maxLifetime`, whose minimum is 30 s. So the router waits up to 40 s |

After that it answers the next statement that starts work with 1053, which is a definite refusal, where a close could leave a commit's outcome unknown.

HAProxy needs `on-marked-down shutdown-sessions` for a lost host, and that would also cut the connections of a drained router, whose `/ready` is 503. So `/accepting` answers 404
for a drain, which HAProxy takes as "no new connections".

## TLS handshakes

Netty's executor for delegated tasks was rejected: with BoringSSL it covers certificate selection, but not the key exchange. The channel instead moves to a separate event loop for
its handshake, and back. The password check stays on the query loop. It is three SHA-256 digests of under 64 bytes, and had 2 or 3 of the query loops' 78 Java samples in a profile of 7,500
connections. In that run, on a busy machine, the handshake thread took 3.0 s of CPU. The two query loops still took 4.1 s, for accepting, the session, each connection's first statements, and closing.

The first version passed its tests, and hung some of several thousand real logins until their timeout. A ClientHello that had arrived before the move was replayed without the end
of a read, at which the TLS handler flushes. My first guess was another fault, which was real too: bytes read during the move bypassed TLS. Each now has a test.
