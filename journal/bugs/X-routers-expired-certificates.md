# X: Certificates expire without a warning

Verdict: breaks no promise.

Found by a model, by reading, and tried on real processes with certificates that expired 50 s after the start. Open connections continued, and a write succeeded. `cluster status` showed every node as down with
"TLS failed: NotAfter" and the date, and `drain` was refused with exit status 1, so no command reported a false success. `certificates --renew`, `cluster down` and `cluster start` restored the cluster.

The manual states the validity and promises no warning, and a metric would be a new feature. It now also says how to recover.
