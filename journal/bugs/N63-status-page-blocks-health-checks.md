# N63: In a site loss, the status page blocks /ready and /health

Verdict: fixed. Test: `HttpEndpointTest.blockedPageDelaysNoOtherPage`

Found by a model tester of the operator's commands. While a site was paused and a browser had the status page open, a healthy router's probes took up to 8 s.

One thread built all pages, and `/status.json` waits for every process. Each path now has its own worker.

Cost: a thread for each path that was requested in the last 30 s.
