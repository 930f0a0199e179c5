# B6: A rolling restart gives clients connection errors

Verdict: breaks no promise.

Found by a model that injected faults on real machines; judged by reading. A rolling restart promises to lose no write. Stopping a router closes its connections, as stopping MySQL does,
and the protocol cannot ask a client to move. A connection that is lost in a COMMIT has an unknown outcome, which the retry rule covers. The manual now says to wait for clients to leave after `drain`.
