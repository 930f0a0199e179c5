# F64: The runbook's step for a conflicting replica leaves a node that refuses to start

Verdict: breaks no promise.

Found by a model tester of the operator's commands. After the last `engine` directory of a node is deleted, the node takes that for a missing volume and refuses to start, with a message that says what to delete.
That refusal protects data (X-recovery), and following it works. The runbook now has the step.
