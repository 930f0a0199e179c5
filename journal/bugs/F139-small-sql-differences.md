# F139: Three small differences from MySQL

Verdict: open. Test: `OpenDifferenceIT.overlappingDelimiterAgrees`

Known issue: `SUBSTRING_INDEX('a:::b', '::', -1)` gives `b` where MySQL gives `:b`; avoid delimiters that overlap. A prepared statement that once got a number for a string column still compares numbers after an `ALTER TABLE` that changes nothing; prepare it again. A rounded `DECIMAL` default raises no note 1265.

Leads of model testers, which a model confirmed against MySQL 8.4. MySQL searches multibyte text forward; [malformed-integers.patch](../alternatives/malformed-integers.patch) does that too.

No fix was tried for the other two.
