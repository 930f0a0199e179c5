# Making a revocation immediate

Routers check rights against a cached catalog, which they refreshed once a second. So reads and logins continued for about 1 s after `REVOKE ALL`,
`DROP USER` or a password change had returned, and without limit on a router that was cut off.

| Option | Verdict |
|---|---|
| Shards check an account generation with each read | A replica at an older cut lacks the change too, and cache hits and logins ask no shard |
| Read the accounts at each new token | Doubles the requests of token reads, and does nothing without a token |
| A short lease, which the statement outwaits | A lease of 1 s expires in a failover, and would refuse reads that the cluster can serve |
| A long lease, which the statement always outwaits | Correct and simplest, but each statement takes 4.7 s |
| **A long lease, and confirmations that end the wait early** | Chosen |

A router renews its 4.5 s lease twice a second from a replica, with a staleness bound of 0.5 s that it subtracts, and from a primary if that is overdue.
A statement of an account other than `root` pays one clock reading. The options were compared by reasoning; none was timed.

Confirmations come from the routers in the topology file, so an unlisted router is covered only by its lease. Registering leases in the catalog would close
that, at the price of a stored format and a write per router and renewal.

While the statement waits, another connection can already see the change in `SHOW GRANTS`. That connection's token does not stop a read with the old rights.
