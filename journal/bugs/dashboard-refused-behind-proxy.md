# The dashboard did not load behind a proxy that drops the port from `Host`

**Found by** a model-run test of sales.

**Symptom.** Behind nginx with `Host $host` on port 24443, the dashboard's scripts got 403.

**Cause.** `Origin` had the port and `Host` did not.

**Fix.** They may differ by that port if the browser sends `Sec-Fetch-Site: same-origin`.

**Cost.** None.

**Test.** `other_origins_and_unknown_host_names_are_refused`

**Without TLS.** The tester of this fix showed that browsers send `Sec-Fetch-Site` only over TLS or to loopback. A plain proxy must therefore keep the port. A foreign page's subresource request is
[not refused](cross-site-request-without-tls.md) there either.
