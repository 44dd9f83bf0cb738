# F-6: A put that is answered with 303 counts as stored

**Who found it.** The directed review of `d69194e`.

**How it showed.** A gateway sent one `PUT` on to a static page. The fold was swapped in without its Parquet file.

**The cause.** The client followed the redirect with a `GET`, and took its `200` for the put's. The handover, which saw that no reader could load the file, probed only an index.

**The fix.** No client of a bucket follows a redirect, so the put is tried again. When a reader or a replica is not ready, the handover reads the last byte of everything that the job wrote.

**The test.** `a_put_that_is_redirected_to_a_page_is_not_stored`.

**The cost.** An endpoint that only works by redirecting no longer does. The HTTP client is now built by Silt. It heeds the `AWS_*` variables for proxies, certificates and the connect timeout, but not those that tune
HTTP/2 or the pool, and it does not shuffle the addresses that a name resolves to.
