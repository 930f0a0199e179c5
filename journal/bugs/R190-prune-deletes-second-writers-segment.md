# R190: A prune deletes a needed segment after two `backup --follow` have overlapped

Verdict: fixed. Tests: `ArchiveTest.pruningKeepsASegmentThatASecondWriterHasNumberedLower`, `missingSegmentThatASecondWriterHasNumberedLowerIsReported`

Found by a model tester that read the code. It was reproduced only on an archive that the test builds. In one run of two real commands, one exited before any harm.

**Cause.** Two writers divide the same changes into different numbers of segments. A full backup can take its first sequence number from the writer that then loses, so the winner's next changes have a lower one.
A restore steps back to that segment, but a prune deleted by sequence number, and `backup verify` did not read it.

**Fix.** A prune deletes a writer's segments only from one that ends at or below the oldest kept cut. `backup verify` steps back as a restore does.

**Cost.** A prune reads one more segment for each writer. It does not know the cut of a backup that is still running; if that is older than every kept one, the same overlap can still cost it a segment, which `verify` reports.
