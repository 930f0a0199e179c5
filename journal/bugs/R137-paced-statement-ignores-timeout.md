# R137: A paced statement ignores its timeout, and loses its transaction

Verdict: fixed. Test: `WideBurstScenarioTest.cancelledStatementFailsBeforeItsTurnAndKeepsItsTransaction`

Found by a model tester of client histories. In a burst of locking reads on 64 shards, a timeout of 50 ms took up to 2.6 s, and 36 of 140 transactions were rolled back. It was a regression of R58's pacer.

**Cause.** A delayed batch noticed its cancellation only when its delay ended. After 2 s without an answer, the router closed the transaction.

**Fix.** A cancellation ends the delay, so the batch fails at once and sends nothing.

**Cost.** None is known. The pacer still counts the cancelled batch's requests.
