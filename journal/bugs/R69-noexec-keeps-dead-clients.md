# R69: With a `noexec` temporary directory, a dead client keeps its locks

Verdict: fixed. Test: `NativeTransportIT`

Found by a model tester of upgrades. 100 s after a client's host had failed in a transaction, its row was still locked.

**Cause.** Netty extracted its epoll library to the temporary directory, could not load it, and fell back to NIO. Only epoll shows how long a peer has acknowledged nothing.

**Fix.** The distribution has the library in `native/`.

**Cost.** Two small files in the distribution.
