# S4: A leaked key cannot be revoked singly

Verdict: breaks no promise.

Found by a model, by reading. `docs/deployment.md`, "Security", promises no revocation, and gives the procedure with a new authority. It also says that `--no-tls` makes every holder of the secret an operator,
and that `/metrics`, which has no rows or secrets, needs no login. A revocation list would be a new feature.
