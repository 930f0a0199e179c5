# R68: One stalled S3 upload blocks `backup` for good

Verdict: fixed. Test: `S3StoreTest`

Found by a model tester of upgrades and S3, on real processes. A server stopped reading one connection, and `--follow` archived nothing and ignored SIGTERM.

**Cause.** The JDK's HTTP client has no write timeout.

**Fix.** `Upload` aborts a request that has read none of its body for 40 s, and the store repeats it twice. It runs on a virtual thread, whose interrupt closes the socket. A timeout for the whole request was rejected, because 64 uploads can share a slow link.

**Cost.** A virtual thread for each upload. A server that refuses connections for over 4 s still ends the command with an error.
