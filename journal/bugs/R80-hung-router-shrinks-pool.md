# R80: One hung router limits a HikariCP pool to six connections

Verdict: open. Test: `ClientFailoverIT.poolFillsBesideAnUnresponsiveRouter`, expected to fail

Found by a model tester of applications. With the manual's settings and the first router paused, a pool of 30 stayed at 5 or 6.

**Cause.** Connector/J tries the first host for each connection, and waits `socketTimeout` for its handshake. HikariCP opens one connection at a time, and closes each after 30 s.

**Not fixed.** A hung router can do nothing, so only settings can help. Two were considered, and neither was tried. HikariCP's `connectionTimeout` bounds a login, but at its useful value of 1 s it also fails requests that wait for the pool.
The driver's load balancing remembers a failed host, but changes the connection between transactions, which loses variables, tokens and named locks. The manual now states the limit, and HAProxy does not have it.
