# F98: `certificates` exits with 0 and keeps a missing or mismatched key

Verdict: fixed. Test: `CertificateIssuerTest.replacesACertificateWhoseKeyIsMissingEmptyOrMismatched`

Found by a model tester of the operator's commands. With `HOST.key` deleted, or the key of another certificate, the command issued nothing (2 of 2 each). An interrupted `--renew` can leave the latter.

**Cause.** The fix of F61 checked only the certificates.

**Fix.** The issuer loads each key as a starting process does, and issues a new pair if that fails. A key that it may not read is an error. As in a process, a key in a format older than PKCS #8 is parsed, but not compared.

**Cost.** An operator who deletes the hosts' keys after copying them gets new pairs, or an error without `ca.key`. The pairs on the hosts stay valid.
