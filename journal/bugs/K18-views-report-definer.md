# K18: Views report `SQL SECURITY DEFINER`, but act as `INVOKER`

Verdict: fixed. Test: `ScopedGrantTest.viewShowsItsQueryOnlyToAReaderOfItsTables`

Found by a model that read the code. A dump would turn every view into a `DEFINER` view in MySQL, which gives its readers more rights.

**Cause.** The metadata had MySQL's default as a constant.

**Fix.** `SHOW CREATE VIEW` and `information_schema.views` report `INVOKER`. `DEFINER` is still accepted, for dumps.

**Cost.** None.
