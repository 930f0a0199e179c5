# L3: A node that ran on another machine is verified by its first machine's record

Verdict: fixed. Test: `NodeIdentityIT.nodeThatRanOnAnotherMachineDoesNotVoteWithItsOldDisk`

Found by a model, by reading. A node is killed, runs elsewhere from a copy of its disk, and starts on the first machine again within 10 minutes, with no reboot. The record in tmpfs verifies the old disk, which then
votes with the two lagging replicas.

**Fix.** The instance numbers of F16. The second machine is a new instance, and counts only after three of the four other replicas have stored its number. Any two peers that could complete the first machine's quorum
include one of those, which tells it before they replicate. It then restarts unverified. The mutant is `resumed-instance-ignores-successor`.

**A wrong argument.** This entry first said that no fix exists, because only the second machine's quorum knows that it ran. A commit needs two other replicas, but the verification needs three.
Its test, which was expected to fail, ran in the simulator, which has no instances. The test on real processes replaces it.

**Cost.** That of F16.
