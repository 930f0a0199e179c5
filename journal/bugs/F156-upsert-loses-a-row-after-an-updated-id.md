# F156: An upsert loses a row after an update has stored an explicit id

Verdict: fixed. Test: `InsertIdsTest.explicitIdStoredByUpdateDoesNotAdvanceInterval`

Found by a model tester of the fix of F150, which caused it. With rows 1 to 3, `PRIMARY KEY (id, tenant)` and `UNIQUE (tenant, b)`,
`INSERT INTO t (id, b) VALUES (NULL, 4), (10, 3), (NULL, 5), (11, 6) ON DUPLICATE KEY UPDATE id = VALUES(id)` generated 11 for the third row, where MySQL generates 5.
The last row was then a duplicate and was not inserted, in 3 of 3 runs. Without a unique key on `id`, both rows got 11.

**Cause.** `InsertIds` let every explicit id that an update stored raise the next generated id. In MySQL it does so only before the statement's first generated id.

**Fix.** After the first generated id, only inserted explicit ids count. On real processes the statement agreed with MySQL in 3 of 3 runs per key layout.
Of the tester's 2,400 random upserts, the 19 that F150's fix broke agree with MySQL again, and the 71 that it repaired still do. 36 differ, as they did before F150's fix.
In the seven shortest of those, a later row's explicit id lies in the generated interval, and the router generates from a new range.

One case of F150's test expected ids 1, 4, 5 where MySQL stores 1, 4, 4. Two cases that were checked on MySQL replace it.

**Failed attempt.** Also counting an updated id before a second interval gave 12 for the last row of `(NULL, 4), (10, 9), (11, 1), (NULL, 2)`, where MySQL gives 11.

**Cost.** As in MySQL, a statement can generate an id that its own update assigned after its first generated id.
