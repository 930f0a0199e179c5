# N51: After an ALTER, each connection reads the whole catalog

Verdict: fixed. Test: `CatalogRefreshTest.concurrentRefreshesReadOneCopy`

Found by a model tester under stress. With 80,000 columns and 500 busy connections, one `ALTER TABLE` put 100 copies of the catalog in a router's heap.

**Cause.** Every statement whose table guard failed decoded its own copy, page by page.

**Fix.** Each caller still reads one page of 16 KiB in its own session, which tells it the generation that it needs. If the catalog is longer, it waits for the router's one
running download, and starts the next only if that result is older than its generation.

Sharing the whole refresh was rejected. A read in flight can predate a statement that has returned, and one caller's token, if too new, would fail the others.

**Cost.** One more round trip for a changed catalog over 16 KiB. A caller that has waited 5 s and still lacks its generation gets 9002.
