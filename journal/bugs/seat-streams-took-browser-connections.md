# Seat streams took all of a browser's connections

**Found by** a tester of public use, a model.

**Symptom.** Over HTTP/1.1, eight followed events delayed a purchase by 13 s. Six dashboards with a seat map reported that the gateway did not answer, and a seventh did not load.

**Cause.** All tabs share six connections to an origin, and each stream holds one.

**Fix.** In a browser, the SDK opens a stream only once a response from the gateway has come over HTTP/2 or HTTP/3, and polls otherwise. The dashboard always polls, so its code for deltas is gone.
A limit on the streams of a page was rejected, since it does not see other tabs, and Web Locks exist only in secure contexts.

**Cost.** A poll transfers the whole map twice a second, and a change shows up to 1 s later.

**Tests.** `test_dashboards_leave_the_connections_of_http1_free` and `test_browser_follows_seats_by_a_stream_only_over_http2`, in Chromium
