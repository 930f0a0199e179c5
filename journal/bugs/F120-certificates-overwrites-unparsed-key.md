# F120: `certificates` overwrites a matching key that it cannot parse

Verdict: fixed. Test: `CertificateIssuerTest.keepsAValidCertificateWhoseKeyCannotBeLoaded`, `CertificateIssuerTest.keepsEveryKeyWhoseCertificateIsMissing`

Found by a model tester of the operator's signals and the manual. With an encrypted or SEC1 `HOST.key`, the command exited with 0 and replaced the pair (1 of 1 each). No release had it.

**Cause.** The fix of F98 took every load error for a useless key. A key whose certificate was missing or invalid was overwritten too, `ca.key` included.

**Fix.** A valid certificate is replaced only if its key is missing, empty or fails the signature check; another load error fails the command. Each replaced key is renamed to `NAME.key.old-N`, except the host and operator keys that `--renew` replaces.

**Cost.** The operator must move a truncated key away, and delete the old keys.
