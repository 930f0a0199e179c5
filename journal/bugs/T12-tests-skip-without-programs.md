# T12: Tests skip without MySQL, a client or a browser

Verdict: breaks no promise.

Found by a model, by reading. `MySqlServer`, `ExternalProgram` and `StatusPageIT` all skip only if `CI` is unset, so in CI a missing program fails the build. A local build reports them as skipped.
