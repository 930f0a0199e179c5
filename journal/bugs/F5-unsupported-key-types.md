# F5: A P-521 or Ed25519 key is accepted at start, and fails every handshake

Verdict: fixed. Test: `MutualTlsTest.refusesToLoadKeysThatFailEveryHandshake`

Found by a model tester of the operator's tools. With such a certificate from an own authority, `cluster start` succeeded and no peer could connect. The TLS alert did not name the key.

The key loads, but the handshake does not offer its signature algorithm. A process or command now refuses every key but RSA, P-256 and P-384, and names the file. `acceptsRsaAndP384Keys` connects with the two that `certificates` does not issue.

The fix has no cost.
