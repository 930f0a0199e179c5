# R189: An S3 response that ends within its headers counts as an empty listing

Verdict: fixed. Test: `S3StoreTest`

Found by a model tester of backups, with a mock server that closed one connection. The backup got serial number 1 and exited with 0. `restore` took an older backup as the latest, and `prune --keep 1` deleted the new one.

**Cause.** `HttpURLConnection` takes the end of the stream for the end of the headers, and the SDK parses an empty body as a listing without keys. A read returned an empty file in the same way, which counts as damage.
A listing whose body ended early was an error that nothing repeated.

**Fix.** A listing must end with a page that says `IsTruncated` false, and a file must have its announced length. Other responses, and XML that does not parse, are repeated up to eight times. The tester's script restored 3 of 3 rows (one run).

A second model tester cut SeaweedFS's responses at other offsets. The first fix still repeated nothing that ended within the status line or just before the body, nor a 404 without its error code. Those ended `backup --follow`, and reads and listings now repeat them too. A write or deletion whose status line is cut still fails.

**Cost.** A store that omits `IsTruncated` is refused.
