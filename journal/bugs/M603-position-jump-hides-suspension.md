# M603: A position jump that the router has missed hides a suspension

Verdict: fixed for a router that was cut off, open if its second host was too. Test: `SuspendedHostScenarioTest`, in which `secondHostThatMissedAPositionJumpConfirmsNoReplacedPrimary` is expected to fail

Found by a model, by reading, and reproduced in the simulator with an injected jump of 3.5 s. A resumed machine counts as missed time only what a request's position is above its own.
A router that is cut off misses the jumps of elections, up to 800 ms each, and the drift of faster clocks. When it next reached only a resumed primary, that primary kept its lease, and answered without its successor's write.

**Fix.** A router that has had no report from another host for 800 ms needs replies from two hosts again, as after its start.

**What remains.** The second host may have missed the jump too. It answers only with a freshness proof, so it must have been cut off within the last 5 s. The primary must then be suspended,
replaced and resumed within the jump plus its lease, with a wall clock that shows none of it, and reach only those two.

| Rejected fix | Cost |
|---|---|
| Only a replica of the same shard is a second host | It can miss a jump as well, and a third of the shards have no second replica in the site |
| A quorum confirms each read | A round trip between sites for every read |
| Each connection compares the raw monotonic times of its ends | Not built. It needs a protocol change, and a new connection has no earlier reading |

Known issue: A resumed machine whose wall clock does not show its suspension can answer with stale rows to a router that, like every other host it reaches, was cut off during an election just before.
