# N23: A read misses a write that changed nothing

Verdict: fixed. Test: `RouterWritesScenarioTest.readSeesWhatAStatementFoundAlreadyWritten`

Found by a model tester of client histories. A repeated UPDATE got OK on a second router, whose pool then read the older value.

## Cause

A router remembered only the keys of logged writes. A statement that finds its value stored, or its row deleted, logs nothing for that key.

## Fix

A primary reports the hashes of all keys whose current rows a batch read, or every key after a scan, with the reply or with the commit's outcome. The router records them
like written keys. That covers a statement that changes some rows and not others, a shard that does not vote, and a transaction with no write.

They are recorded at the shard's last commit, not at the statement's cut, which is the router's clock. Otherwise each poll of an empty job queue would make all reads of those shards wait a round trip.

## Cost

After a locking scan, the router's reads of that shard wait until the local replicas have its last commit, and miss the cache more often.
