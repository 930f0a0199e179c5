# The transport between processes

## Problem

A point read has a budget of 16 µs of CPU, and crosses the router-to-node hop twice. The same layer must notice a silent
peer in about 2 s, must not blame peers for its own pauses, and must imitate slow and partitioned links for tests.

## Cost

An echo of 100-byte messages between two loops, with a fixed number in flight. CPU of both threads per round trip, the range
of three 1 s samples, on a shared 32-core virtual machine with a load average near 14. The C row is a blocking
epoll/read/write ping-pong between two processes, which is the floor for one message in flight.

| In flight | Threads on any core | Both pinned to one core |
|---|---|---|
| 1, in C | 76 to 84 µs | 20 µs |
| 1 | 65 to 118 µs | 23.4 µs |
| 4 | 23 to 26 µs | 5.2 to 5.3 µs |
| 16 | 5.7 to 6.7 µs | 1.4 to 1.5 µs |
| 64 | 1.5 to 1.6 µs | 0.4 µs |

`strace -c` shows one `epoll_pwait2`, one `recvfrom` and one `sendto` per side and batch. The first guess for the 100 µs was
waste in Netty's task queue or timers. The C program disproved it: three quarters of the cost is waking an idle virtual CPU.
The cost per batch is nearly constant, so the only lever is the batch size. Hence one flush task per loop iteration, and few
router loops in a local cluster.

A message is encoded into the connection's heap buffer and copied once, with its batch, into a direct buffer. Received bytes
are copied once into a buffer shared by the loop and decoded in place. A `ByteBuf` per message through Netty's
`LengthFieldBasedFrameDecoder` was not built: messages are read through `ByteReader`, which needs an array in any case.

## Timeouts count ticks

A deadline on `nanoTime` expires for every connection at once when this process wakes from a pause, before it has read the
keepalives waiting in its sockets. The timeout counts 250 ms ticks instead, and each tick is scheduled by the previous one. A
pause of any length is one tick, and the loop polls its sockets between two ticks. A keepalive is sent only after 700 ms of real time
with no other frame.

## Injected links work at the receiver

| Option | Verdict |
|---|---|
| `tc netem`, `iptables` | Need root, and loopback traffic has no site |
| A proxy process per link | Adds a hop, whose CPU a benchmark would have to subtract |
| Delay at the sender | `kill -9` would destroy bytes that a real network had already carried, and the close would overtake them |
| Delay at the receiver | Chosen. Data and the end of the stream go through one queue, so a partitioned peer is only silent |

Faults are sent as admin requests and also stored in a file. With requests alone, a process that restarts during a partition
would be outside it, and one that is paused during `heal` would stay inside.

## Authentication

Every connection runs an HMAC challenge in both directions, with or without TLS, so there is one handshake to test. It costs
one round trip. The hello carries a checksum of the placement, because a router with another shard count would silently read
the wrong shard.

A replaced node keeps its id, since logs and votes name copies by index. If the old machine came back, that copy would vote
twice. Each replacement therefore raises a generation number that the hello must match.

The first version compared only the client's own generation. On paper that still allowed two quorums: if the "dead" node A and
copy B are merely cut off during the replacement, then after the partition heals B counts old A's vote with C's, while D
counts new A's with E's. Copies of one shard now compare the generations of all five, so informed and uninformed copies cannot
connect. The new node starts empty, and only three informed copies can verify it.
