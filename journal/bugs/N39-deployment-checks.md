# N39: A world-readable ca.key is accepted, as is one IPv6 host in two sites

Verdict: fixed. Test: `DeploymentChecksTest`

Found by a model tester of the operator's commands. `certificates` signed with a key of mode 644, because its reader lacked the check of all other secrets.
`2001:db8::1` and `2001:db8:0::1` passed as two hosts, because placement compared their text.

The issuer now checks the key, and the placement rules compare canonical addresses. The tester proposed to canonicalize in `Hosts.parse`. That would change the file name and the common name that a host's existing certificate must have.

Cost: a file that breaks a placement rule through two spellings is now refused.
