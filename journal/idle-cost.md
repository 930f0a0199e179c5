# The cost of an idle node

## Problem

An idle node used 1.3 to 1.9% of a core, and 2% at 256 shards; the goal is 0.5%. A wake-up costs 100 to 200 µs on these virtual
machines whatever it does, because the process's code and data have left the caches. So the lever is the number of wake-ups: 86 a
second on a 4-shard cluster with injected links, and more at full size, where a node has about 50 connections.

I had written that the goal needs one process to host many copies. Half of the wake-ups were simply unrelated timers.

## Changes

Counts are per node and second, from `/proc/PID/task/*/schedstat` and `ss`, on 4 shards with 23 processes. The first three changes
were measured in one build, so their shares of the loop's 69 to 41 wake-ups are by arithmetic.

| Change | Saves |
|---|---|
| `CoalescedTimer`: maintenance and the keepalive tick run when a heartbeat has woken the loop anyway | About 13 wake-ups |
| The consensus timer is moved when its deadline moves, instead of firing early and being set again | About 4 on a follower |
| An end of a connection at which nothing waits asks for a keepalive every 10 s instead of every 750 ms | 1.2 per router connection: 6 here, 60 at 256 shards. Data packets from routers to nodes fell from 10.1 to 2.8 |
| A progress report goes to one of the two trackers in turn | 10 packets and their acknowledgements. Data packets to routers fell from 20 to 12 with the previous change |
| The JVM's monitor deflation and service threads run once a minute | 5 wake-ups, measured |
| All | 86 to 52 wake-ups |

Replication links keep the short keepalive, although three of a follower's four are silent. After a healed partition, a dead
connection between two followers would otherwise delay the next election by 2 s.

A router with no outstanding call is idle even inside a transaction. The node is not, since it holds the locks, so it still
drops them 2 s after the router falls silent.

## What is left

Ten heartbeats, which staleness under 200 ms needs; two empty entries with five wake-ups each; four keepalives from the other
followers; four broadcasts from the trackers; and on a primary, the acknowledgements. An injected link adds a timer to each message
from another site.
