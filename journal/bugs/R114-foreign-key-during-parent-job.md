# R114: A foreign key that is added during its parent's job gets orphans

Verdict: fixed. Test: `SchemaJobTest.foreignKeyToAColumnThatAJobConvertsIsRefused`

Found by a model tester of clients. While a job converted a unique column, another connection added a foreign key to it. Both succeeded, the children were orphans, and a cascade deleted another parent's child.

**Cause.** A job checks that referenced values stay equal only when it starts.

**Fix.** A new key gets error 1205 if its parent's pending definition changes a referenced value. The check also runs when the key's own job completes. Repeating the job's check at its end would have failed the jobs that began with `foreign_key_checks = 0`.

**Cost.** None.
