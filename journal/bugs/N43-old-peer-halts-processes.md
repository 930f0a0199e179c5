# N43: One process of an earlier release halts the upgraded ones

Verdict: fixed. Test: `MalformedMessageIT.nodeClosesTheConnectionOfAnotherVersionOrOfAMalformedMessage`

Found by a model tester of the operator's commands. One export or router of 711bf83 passed the handshake, and every node and router that read its messages stopped with an IndexOutOfBoundsException.

Both releases had protocol version 2, although the framing had changed, and any exception in a handler counted as a violated invariant. The version is now 3. Each decoder runs in
`MalformedMessageException.decodeMessage`, and only that exception closes the connection, with a log line. Catching around whole handlers would hide two primaries or a corrupted log.

A handler decodes before it changes anything. Otherwise a malformed reply would lose its callback, and eight arbitrary bytes would move the position clock for good.
The simulator does not catch the exception, so a codec's bug still fails a run.

Cost: the tools of earlier releases, `cluster status` included, no longer connect.
