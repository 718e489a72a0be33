# A blocked read of the TLS key kept revoked tokens valid

**Found by** a tester of public use, a model.

**Symptom.** With `--tls-key` as a named pipe, a revoked token still got status 200, and the gateway ignored SIGTERM. A network mount that hangs blocks the same read.

**Cause.** One loop reloaded the tokens and the certificate, and checked for signals.

**Fix.** The tokens and the certificate each have a thread, for which that loop never waits. The certificate is reloaded only from regular files. A read of the token file that blocks for 5 s clears the tokens, like any other failure of it.

**Cost.** Two threads.

**Tests.** `test_key_that_cannot_be_read_again_delays_no_revocation_or_exit`, `blocked_reload_is_counted_and_blocks_no_request`. No test has a mount that hangs.
