# N59: A lost site's DNS zone blocks the look-ups of healthy hosts

Verdict: fixed. Test: `HostResolverTest.blockedLookupsAreSharedAndDelayNoOtherHost`

Found by a model tester of the assumptions about the environment. While the names of a lost site timed out, `cluster status` showed every node as down, exports failed, and a router could not reconnect to healthy nodes.

All look-ups shared four threads and one queue, and each connection attempt added one that took 10 s. A name now has at most one pending look-up, on its own thread.
If it fails or takes 500 ms, the connection uses the name's last address.

Cost: up to one blocked thread for each host that does not resolve.
