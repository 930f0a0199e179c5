# F55: Behind NAT, `cluster create`, `start` and `down` refuse every host

Verdict: fixed. Test: `ProcessSelectorTest`

Found by a model tester of the operator's commands, and also present in 8202c94. The manual offers `listen_address` for hosts that cannot bind their own address, but these commands
selected only hosts whose address is on an interface, so such a cluster could not be created.

**Fix.** With a `listen_address`, on a machine that has no address of any host, `--host` names the machine. Trusting `--host` everywhere would let a mistyped command start another host's node on an empty directory.

**Cost.** Behind NAT, nothing checks that `--host` is right. With TLS, the machine lacks another host's key.
