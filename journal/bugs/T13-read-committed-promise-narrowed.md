# T13: The promise of one cut was narrowed for READ COMMITTED on primaries

Verdict: breaks no promise.

Found by a model's checker; judged by reading. A client that asks for both `read_mode = 'primary'` and READ COMMITTED gets a snapshot for each statement, as in MySQL, which defines what that level means.
The manual's sentence was wrong, and `docs/sessions.md` now names the case.
