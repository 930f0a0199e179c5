# T8: `verify` missed three of nine planted bugs

Verdict: breaks no promise.

Found by a model that planted them; judged by reading. `journal/details/verify.md` says what the tool misses and excuses. The three need exact timing, and each has a mutant for the simulator:
`deposed-primary-reads`, `abort-on-missing-record` and `unverified-replica-votes`. A pass of `verify` alone says little about them.
