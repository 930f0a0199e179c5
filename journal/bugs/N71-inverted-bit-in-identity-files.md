# N71: One inverted bit in identity.json or addresses.json prevents the start

Verdict: fixed. Test: `ChecksummedFileTest.noInvertedBitGivesAnotherValue`

Found by a model tester of the assumptions about libraries. A damaged key gave "belongs to another cluster" or a NullPointerException at every start, and a damaged address was used as it was.

The code expected Jackson to reject a corrupted file, but most inverted bits leave valid JSON. Both files now have version 2, with a CRC32C. A checksum that is merely optional would let a bit in
its own key turn it off, so only version 1 may lack it. A version 1 file must have every field, and is rewritten at the first start.

Cost: a changed value in a version 1 file stays undetectable until that start.
