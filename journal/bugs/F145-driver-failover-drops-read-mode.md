# F145: A JDBC driver's failover drops `read_mode = 'strong'`

Verdict: breaks no promise.

Found by a model tester of clients, on fa36eac2. After `SET read_mode = 'strong'` and the loss of its router, the same JDBC `Connection` missed another router's acknowledged write in 100 of 100 reads (3 runs; none in the controls).
Connector/J threw one 08S01 first. HikariCP's `connectionInitSql` with MariaDB's `sequential` URL, which the manual does not give, showed no error.

**Cause.** The driver opens a new connection, and does not repeat `SET`. A router cannot tell that login from any other, and a new session has the default variables, as in MySQL.

**Change.** The manual recommended both the failover URL and strong reads without saying so. It now says to put these variables in the URL. With Connector/J's `sessionVariables`, no read was stale in 3 runs.
