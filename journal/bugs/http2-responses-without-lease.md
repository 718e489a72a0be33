# Unsent HTTP/2 responses without a body had no limit

**Found by** a tester of the connectors, a model.

**Symptom.** A caller without a token sent 16,000 `HEAD /health` calls per connection and read nothing. The gateway grew by 26 MiB per connection, and closed none.

**Cause.** The limit on unsent responses charged a response through its body. The HTTP/2 library queues a head without one just as long.

**Fix.** A response that may lack a body carries its lease in one header's value, which the library drops when it encodes the head.
A second case had the same effect on a single connection: a response that is cancelled while the socket is full loses its lease, but its stream stays queued. It is now charged until the queue has emptied.
A second tester found a third: the library answers an oversized head by itself. So the gateway counts the heads in the input, and charges those that never reach it in the same way.
A stream counts as 2 KiB instead of 1 KiB, and each header of a waiting call as 64 bytes more.

Not reading a connection while its writes wait was rejected: the library reads all 16,384 calls before it first writes.

**Cost.** The 128 MiB hold at most 65,536 unsent responses instead of 131,072.

**Test.** `unsent_responses_without_a_body_and_cancelled_ones_count_as_buffered_bytes`
