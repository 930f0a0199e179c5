# F155: Small reads from a third site wait for a slow site

Verdict: fixed. Test: `RequestBuffersTest.waitingMediumRequestContinuesWhenALocalRequestEnds`

Found by a model tester of the fix of [F127](F127-slow-site-holds-reply-reservations.md), which caused it. Beside local replies of 15.6 MB and slow remote ones, on a router with 512 MiB,
reads from the third site took up to 28 s (3 of 3 rounds; 0.1 s before that fix).

**Cause.** A medium frame that arrived while a local frame filled their budget joined the queue of large frames, and stayed there when the local one ended.

**Fix.** Waiting medium frames get released bytes first. The tester's script then showed at most 0.3 s (3 rounds).

**Cost.** One more pass over the waiting frames at each release.
