# N73: move-primary to a lagging replica causes hundreds of elections

Verdict: fixed. Test: `RequestedTransferTest.replicaThatIsBehindInApplyingIsNotHandedTheRole`

Found by a model tester of the operator's commands. The target was handed the role and gave it away at once, about 200 times in 30 s.

**Cause.** A requested transfer skipped the check that the successor is eligible, and the command repeats its request.

**Fix.** A primary hands its role only to an eligible replica. The command then fails after its timeout, with the target's problem.

**Cost.** None.
