# T9: Random seeds find some mutants late or never

Verdict: breaks no promise.

Found by a model, in runs of the mutants; judged by reading. It limits what a run of seeds proves, and is no fault of the product. `unchecked-later-pages` has a scripted scenario, and `resolve-keeps-floor` was found at seed 1,447.
The gap remains that no mutant removes the alarm check on batches of closed positions.
