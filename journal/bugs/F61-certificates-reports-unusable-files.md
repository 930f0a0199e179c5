# F61: `certificates` exits with 0 and leaves certificates that the authority does not verify

Verdict: fixed. Test: `CertificateIssuerTest`

Found by a model tester of the operator's commands. With an own `ca.crt` beside the generated `ca.key`, `--renew` overwrote every working key with one that no peer accepts. Expired certificates, and those
of a deleted authority, counted as present. A process started with the key of another certificate, and then failed every handshake.

**Cause.** Only the existence of the files was checked.

**Fix.** The issuer checks `ca.key` against `ca.crt` before it writes, and replaces each certificate that does not validate. A process checks its PKCS #8 key against its certificate.
It still starts with an expired certificate, because its clock may be wrong at boot, and with an authority of an unsupported key type. The handshakes then fail.
The issuer does not look at the hosts' keys, which an operator may delete after copying them; a second model tester took its word "valid" to include them, so the message now says what is checked.

**Cost.** One signature for each TLS context at start.
