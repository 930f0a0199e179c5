# K41: A copy under writes never ends if its peers are below their reserve

Verdict: fixed. Test: `LogRetentionTest.copyUnderWritesEndsAlthoughItsPeersAreBelowTheirReserve`

Found by a model that read the manual. In the simulator, an emptied replica installed 20 copies in 120 s and was still unverified.

**Cause.** A node with less free space than `log_reserve_percent` kept no archive, so the entries after each copy were purged before it ended. Five percent of a large disk is far more than a copy needs.

**Fix.** While a running peer lacks purged entries, the archive may reach a third of the free space, even within the reserve. It still shrinks as the engines grow, and the reserve applies again once that peer has caught up or is down.

**Cost.** The reserve is no strict limit during a catch-up, nor while a running node has a stopped replica. Disks with more than twice the reserve free are unaffected. A copy that needs more log than this is still repeated.
