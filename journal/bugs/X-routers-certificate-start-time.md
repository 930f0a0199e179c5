# X: A wall clock that is a day behind refuses all peers over TLS

Verdict: fixed. Test: `MutualTlsTest.certificatesAreValidForAClockThatIsFarBehind`

Found by a model, by reading. Certificates were valid from a day before they were issued, although wall clocks need not agree. On real processes, every node refused an operator's certificate whose start lay in the future;
no clock was changed for that. New certificates are valid from 1970. A clock that is past their end, 825 days after the issue, still refuses them.

**Cost.** The start of a certificate no longer shows when it was issued. Existing certificates, including the authority's, keep their start until they are replaced.
