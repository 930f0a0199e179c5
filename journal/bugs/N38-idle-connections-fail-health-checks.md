# N38: 64 idle sockets fail /health and /ready

Verdict: fixed. Test: `HttpEndpointTest.idleConnectionsDisplaceNoRequest`

Found by a model tester of clients. With 64 silent connections to `http_port`, a healthy process closed every probe for 30 s.

At its limit the endpoint refused the newest connection. It now closes the oldest one that has sent no request, or else the oldest. A shorter timeout alone would only make the holder reconnect more often.

Cost: a client loses its connection if 64 others arrive before its request does.
