# F56: Behind a load balancer, a query timeout gives an error for a write that commits

Verdict: fixed. Test: `RemoteKillIT`, `ConnectionIdsTest`

Found by a model tester of clients. Connector/J sends `KILL QUERY` on a new connection, which a balancer gave to another router. That one answered 1094, the `UPDATE` committed,
and the driver threw the 1094 in place of the success.

**Cause.** `KILL` searched only its own router. Each router also counted its ids from a random start, so two could share an id, and a `KILL` could hit the wrong connection, though only one that its sender might kill.

**Fix.** An id names its router by a slot, which follows from a hash of the router's id; an index would move when a router is added. `KillService` forwards the request with the sender's account and rights,
and the connection's router applies the same check. If it does not answer, `KILL` gets 9004. An OK would be as wrong as 1094: the driver then throws its timeout exception in place of the success.

**What remains.** Connector/J also throws when its `KILL` arrives after the commit was sent, or when it cannot log in to send it. It does so with MySQL too, and no answer of the server prevents it, so such a write has an unknown outcome.
A router that has not been restarted since another was added does not know that one's ids, and answers 1094.

**Cost.** A service between routers, with one connection for each pair that has used it. A router reuses an id after 2 million connections instead of 2 billion, but never one that is in use.
