# K64: Three integration tests were changed after failures under load

Verdict: breaks no promise. Test: `OperatorStatusIT`, `ResizeIT`, `SchemaVerificationIT`

Found by a model that read the history of the tests. Another model compared each test with its recorded failure. No test was changed again.

| Change | Finding |
|---|---|
| `OperatorStatusIT` kills two followers instead of a primary | The test was wrong. During the election further replicas are out of service, and a lower count only makes `drain` more careful. The exact count and the refusal are still required |
| It logs in until it is refused | The refusal must still come within the limit of 400 descriptors, and `/metrics` must still answer |
| `ResizeIT` waits for a router's removal | The test was wrong: it had passed `--no-wait`, and a router counts as removed after 8 s. The assertions are the same |
| `SchemaVerificationIT` runs alone | Its limits are the same, and other tests' load on the shared cluster is no part of its workload. The stalls of 3 s at a load average above 100 remain untraced |
