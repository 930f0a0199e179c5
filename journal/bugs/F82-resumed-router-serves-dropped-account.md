# F82: A resumed router runs the reads and writes of a dropped account

Verdict: fixed. Test: `StaleAccountTest`, `AccountFreshnessTest`, `PausedRouterAccountIT`

Found by a model tester, in a recorded history with a paused site. A router got SIGSTOP, another ran `DROP USER`, and 8 s later the first got SIGCONT, with statements waiting on the account's open connections.
A `SELECT` returned a row written 6 s after the drop, and an `INSERT` committed (4 of 4 attempts; without the pause, error 1142 in 4 of 4). The connections got 1142 when tried 1.5 s after the resume.
In a partition, the cut-off router accepted a login 3 s after the drop, and after the heal committed writes sent 4.5 and 4.9 s after it (2 of 2). `docs/sessions.md` promises that a change of rights arrives in about a second.
`REVOKE` was not tried; it depends on the same check.

**Cause.** `SessionState.hasAccess` uses the cached catalog with no bound on its age. For plain reads and writes, the timer of `CatalogRefresher` renews it, and a late or failed refresh has no effect on the check.

**Fix.** `CatalogCache` records when its last successful read started: once for any read, and once for reads from a primary or with at most 500 ms of staleness.
The age is the larger advance of the router's cut, which jumps when a partition heals, and of its clock, with the time that a suspended machine missed.
A request of an account other than root needs an age of at most 2 s. Replica reads and logins use the first record, so they need no primary. Writes, and reads of the newest rows, use the second.
From 1.25 s a request starts a read without waiting for it. Those that wait share reads, and every 50 ms a further one goes to a random shard, since each shard has the catalog.

A login on stale replicas could use an old password, and would keep its rights after the partition. So its password hash is compared again, at the next read of the second kind, and the connection is closed if it differs.
An open long snapshot continues if the read fails: its account was allowed to read those rows, and a dump must outlast a partition.

On real processes with 3 shards, requests were sent 1 to 7.5 s after a drop or a change of password:

| Fault | b7c6b2fb | Now |
|---|---|---|
| Router paused for 3 or 8 s | 14 of 14 statements ran; 5 of 7 logins | 1142 for all; 1045 for all |
| Site cut off for 5 s | 3 of 4 writes committed; 4 of 4 connections with the old password read after the heal | No write committed; 3 logins succeeded, and were closed after the heal |

In the partition, replica reads sent up to 2.6 s after the drop were still answered. No router can know of the drop there, and refusing them would refuse reads in every failover.

With 1 and with 3 shards, a site was killed, paused or cut off, or a primary's node paused, beside the same traffic from root and from another account. None of that account's 19,638 reads, 1,021 logins
and 2,792 writes failed. Its slowest read took 30 to 68 ms in the eight runs, and root's 24 to 102 ms, on a machine with a load average over 100.

Nor did any fail with a `CREATE TABLE` whose router delayed its RESOLVE by 20 s and then lost its site, or with all followers of a site 20 s behind.

**A wrong guess.** The first version failed `PausedRouterAccountIT` in its fourth repetition: the read succeeded. A router that resumes after 4 s still has its old site cut, which replicas accept,
so the refresh confirmed the old accounts. Now, for 1 s after a gap of 2 s between reads, only a read of the second kind counts. A waiting request also needs another read if the cut has jumped meanwhile.
After pauses of 3.5 s, 63 of 80 reads of a dropped account ran with the first version, and none with this one.

**Rejected.** One record for all requests either makes reads wait for elections, or lets a write through for 7 s of a partition.
A second check before a retry or commit cannot stop a request that is already in the network. MySQL also checks rights only at the start of a statement.

**Cost.** One more point read per second on each router of a cluster with accounts, and a clock read for each of their statements. If a router resumes while no primary answers, their reads wait 1 s. On a router that has been cut off for 7 s, only root can log in,
open the status page, or see and kill other accounts' connections. The fix caused [F100](F100-ddl-in-doubt-locks-out-accounts.md).
A connection that logs in during a failover is closed if its password changes before the router has confirmed it. `USE` still relies on the cached accounts, and tells only whether a database exists.
