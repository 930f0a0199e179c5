# M603: A position jump that the router has missed hides a suspension

Verdict: fixed. Test: `SuspendedHostScenarioTest.secondHostThatMissedAPositionJumpConfirmsNoReplacedPrimary` and `tightStalenessBoundHoldsForARouterThatMissedAPositionJump`

Found by a model, by reading, and reproduced in the simulator with an injected jump of 3.5 s. A resumed machine counts as missed time only what a request's position is above its own.
A router that is cut off misses the jumps of other clocks. When it next reached only a resumed primary, that primary kept its lease, and answered without its successor's write.

**First fix.** A router that has had no report from another host for 800 ms needs replies from two hosts again, as after its start. But the second host can have missed the jump too.

**Second fix.** That host answers only with a freshness proof, so it has missed no jump older than about 5 s. For 7 s after its own clock has jumped by 20 ms, a node therefore trusts no request to show
a suspension. An answer that rests on the lease, or on a `max_staleness` below 5 s, then waits for the commit of an entry that was created after the request arrived (`NodeContext.confirmLease`).
Default replica reads need nothing: their 5 s bound is that of the second host's proof. Drift is no jump, and at 2% adds up to 116 ms in that time, so a successor now writes 900 ms after the last renewal of a 720 ms lease.

**Cost.** One round trip between sites for primary reads, locking reads and strong reads in those 7 s. A process that starts without its rollback-detection record jumps too, as in a new cluster. Writes pay nothing.

**A wrong guess.** We blamed the jump of elections to a lease above the last entry. But every election waited that long anyway, so that line moved no clock, and removing it fixes nothing.
Jumps come from processes that start or resume with different positions.

| Rejected fix | Cost |
|---|---|
| Only a replica of the same shard is a second host | It can miss a jump as well, and a third of the shards have no second replica in the site |
| A quorum confirms each read | A round trip between sites for every read |
| The second host needs a proof that is younger than a lease | An idle shard's proofs are up to 700 ms old, so any delay would refuse writes |
| Each connection compares the raw monotonic times of its ends | Not built. It needs a protocol change, and a new connection has no earlier reading |

The argument assumes that a jump which one shard's quorum knows reaches every other running quorum within a second. Any two quorums share a site, whose trackers pass clocks on every 500 ms.
