# A cross-site GET is not refused without TLS

**Found by** the tester of the fix for [proxies](dashboard-refused-behind-proxy.md).

**Symptom.** Over plain HTTP to an address other than loopback, the gateway answers a foreign page's subresource request. The page cannot read an API response, and its POSTs are refused.
A page cannot add a token without CORS, so a gateway that requires one answers only the paths that need none.

**Cause.** Browsers send `Sec-Fetch-Site` only over TLS or to loopback.

**First attempt.** A `no-cors` fetch has no `Origin`, and its page can suppress `Referer` and choose `Accept`. No header then shows where it comes from.

| Option | Why not |
|---|---|
| Refuse a foreign `Referer` | The page suppresses it, and a link to the dashboard has one too |
| Require a header that such a fetch cannot set | That is the token. Without one, plain GETs are the documented API. |
| Require it only with a browser's `User-Agent` | Other HTTP clients send such values too, and the browser loads the dashboard's own scripts without that header |

**Fix.** The gateway has TLS now, and outside loopback a browser's call needs it or the token. That is the third option, whose two objections were weak.
The dashboard's static files hold no data and stay open. The dashboard, and a program with a browser's `User-Agent`, send `X-Requested-With`, which a foreign page cannot.
Requiring TLS or the token of every caller would stop no further page. It would break scrapers, and the SDKs of 0.1.0 while [tokens are added](../../docs/gateway.md#adding-tokens).

**Test.** `cross_site_request_over_plain_http_is_refused`.

**Still open to a page:** `/health`, `/ready` and the dashboard's files, since load balancers and a browser's first load send no token. None has ledger data or starts a read.
