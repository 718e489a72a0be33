# A cached seat map was older than it said

**Found by** a tester of public use, a model.

**Symptom.** Behind nginx, a sale showed after 17.9 s with a `max_age_ms` of 10 s. In Chromium, a map of 5 s ago had an `age_ms` of 10.

**Cause.** The gateway sent the whole `max-age` and relied on `Age`, which nginx ignores. The TypeScript SDK read the body that the browser had cached.

**Fix.** `max-age` is the remaining lifetime, and there is no `Age`. The SDK fetches with `cache: "no-store"`.
Revalidating and reading the `Mojave-` headers was rejected, since they lack the shard, and a proxy for another origin may hide them.

**Cost.** A browser that polls gets no status 304. The stream sends only changes.

**Tests.** `proxy_cache_extends_seat_map_age` in `tests/bugs`, and `reads bypass a browser's cache` in the TypeScript SDK
