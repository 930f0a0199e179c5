# X-nodes: Many waiters behind many shared locks depose the primary

Verdict: fixed. Test: `SharedHoldersScenarioTest`

Found by a model's reading of the fix of [F40](F40-wait-chain-deposes-primary.md), and shown on real processes. 1,000 writers waited for a row that 1,000 transactions had locked for share. The primary stepped down, and a write of another row took 19 s.

## Cause

Each waiter's probe went to each holder and its router: a million steps a round, and five rounds in the first second.

## Fix

A node's steps to more than 16 holders share a rate of 50,000 edges a second, in order of request. Without a permit, a step goes only to the probe's initiator, or to 16 holders that are running a batch on that shard. So a holder's own probe
finds a cycle with one such step, and lock upgrades are not delayed. The slowest write of another row then took 0.17 s. 150 clients that deadlock on upgrades made as many attempts as before.

Queueing the probes themselves was rejected by reading: after seconds their paths can be gone, and they would report cycles that do not exist. The queue holds permits, which fresh probes use.

## Cost

While the rate is used up, a cycle through two or more such rows waits its turn: 20 s for each step behind a million edges, so its members can get 1205 first.
