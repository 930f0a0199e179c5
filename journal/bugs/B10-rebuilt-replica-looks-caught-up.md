# B10: A rebuilt replica has the role `replica` while it is far behind

Verdict: fixed. Test: `StatusAssemblerTest.verifiedReplicaIsRecoveringUntilItHasCaughtUp`

Found by a model that injected faults on real machines. The role showed only whether the replica was verified, and the runbook read it as "caught up".
A replica that serves no reads and is over 5 s behind the newest one of its shard is now `recovering` too. Only the status changes: the replica still votes.
