# K74: Nothing detects an encoder that lacks its check of the cluster version

Verdict: partly fixed. Test: `Version7FormsTest`

Found by a model that read the journal.

**Fix.** `simulation/src/test/resources/version-7-forms.txt` has 342 values of 93 types, as the jars of 7db1afcd encoded them: requests, replies, consensus and copy messages, log commands and records, shard programs and catalog objects.
They were recorded by a wrapper around each `readFrom` method, in eight simulator seeds and the SQL tests of that release. At version 7, this build must decode each and write the same bytes; at the newest version, it must still read them.
The mutant `encoder-ignores-cluster-version` fails the test.

**The other direction, run once.** The same wrappers recorded 50,969 values from this build at version 7, and the jars of 7db1afcd decoded each and wrote the same bytes. Some of those SQL tests fail at version 7, and were not examined.

**Not detected.** A new message, flag, function name or enum constant that is sent before its version is active, since no released value has one. Engine files, JSON files and admin messages have no samples.
