# R80: One hung router limits a HikariCP pool to six connections

Verdict: open, with a remedy. Test: `ClientFailoverIT.poolFillsBesideAnUnresponsiveRouter`, expected to fail

Found by a model tester of applications. With the manual's settings and the first router paused, a pool of 30 stayed at 5 or 6.

**Cause.** Connector/J tries the first host for each connection, and waits `socketTimeout` for its handshake. HikariCP opens one connection at a time, and closes each after 30 s.

**Attempts.** A hung router can do nothing, so only the client can help. With HikariCP 7.1, Connector/J 26.10 and a pool of 40, these were the sizes after 48 s:

| Setting | Connections | Drawback |
|---|---|---|
| The manual's | 6 | |
| `connectionTimeout=1000` | 23 | Requests that wait 1 s for the pool fail |
| `setLoginTimeout(1)` on the started pool | 24 | It is code, and applies to all JDBC drivers of the JVM |

The manual now gives the last. The test cannot use it, since it would shorten the logins of all tests in its JVM. No property bounds only the handshake.
The driver's load balancing was not tried: it changes the connection between transactions, which loses variables, tokens and named locks. HAProxy has no such limit.
