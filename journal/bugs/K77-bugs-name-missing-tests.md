# K77: Three fixed bugs name tests that no longer exist

Verdict: fixed. Test: `LogRetentionTest`, `CheckpointDescriptorsTest`, `MalformedMessageIT`

Found by a model that read the journal. A script then compared every test class and method on the verdict lines of this directory with the sources, and found the same three: [F11](F11-full-disk-spreads.md),
[F48](F48-export-refused-with-free-descriptors.md) and [X-status](X-status-index-out-of-range.md). Each mechanism had been replaced, and its test with it. The files now name the present tests.

So the merge lost no named test. The bugs that its audit read only by title were not read again.
