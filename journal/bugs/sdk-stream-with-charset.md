# TypeScript did not recognize a stream with a charset

**Found by** the tester of clients and connectors. Behind a proxy that adds `; charset=utf-8`, 200 of 200 transfers were `invalid_response`.

**Cause.** It compared the whole `content-type`.

**Fix.** It compares the media type, without case or parameters, as Python does.

**Cost.** None.

**Tests.** `content type of a stream may have parameters` in `sdk/typescript/test/batching.test.js`.
