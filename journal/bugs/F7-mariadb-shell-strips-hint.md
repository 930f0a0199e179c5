# F7: The mariadb shell removes the token hint

Verdict: breaks no promise.

Found by a model tester of clients: 16 and 22 of 30 reads with `/*+ POSITION_TOKEN(...) */` returned an older row, and none with `--comments`.

The shell removes comments, hints included, before it sends a statement. The router receives a read without a token, and answers within the staleness bound;
it has nothing by which to recognize the case. The manual's command lacked `--comments`, and now has it, with a note beside the hint.
