# R52: Each `read_cut` connection holds its own catalog

Verdict: fixed. Test: `ReadCutTest.connectionsShareTheCatalogOfTheCut`, `accountWithoutRightsCannotSetCut`

Found by a model tester of exports. After any DDL, a connection held 3.7 MB, and a router with 512 MiB exited at about 125 connections.

**Cause.** Each connection read and kept the cut's whole catalog.

**Fix.** `CutCatalogs` keeps one copy and one read for each cut, for as long as a connection refers to it. `SET read_cut` needs read rights.

**Cost.** None.
