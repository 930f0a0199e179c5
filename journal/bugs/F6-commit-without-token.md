# F6: The COMMIT of a transaction that only read has no token

Verdict: fixed. Test: `SessionTokenTest.unchangedTokenIsSentAfterCommitAndAutocommitWrite`

Found by a model tester of clients. With a mysql2 pool, the manual's expression for the token threw after `COMMIT`.

## Cause

An OK packet carried the token only if it had changed since the previous one, which may have gone to the pool's previous borrower.

## Fix

The OK packet of `COMMIT` and of an autocommit write always carries it.

## Cost

About 50 bytes in those packets.
