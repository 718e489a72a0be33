# A Python error showed a forward proxy's password

**Found by** the tester of clients and connectors. For an https:// gateway, a proxy's 407 was `unreachable`, and the message had the proxy's URL with its password.

**Cause.** aiohttp puts that URL into several errors, and reports a refused tunnel as an exception instead of a response.

**Fix.** aiohttp gets only the proxy's origin, and the credentials as a header. A refused tunnel is classified by its status.

**Cost.** A proxy URL that does not parse raises `ValueError`.

**Tests.** `test_forward_proxy_gets_its_password_and_errors_omit_it` in `sdk/python/tests/test_transport.py`.
