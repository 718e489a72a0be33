# The SDKs kept outdated ledger times

**Found by** the tester of clients and connectors. With ledger time 10 minutes ahead, every scan token of an earlier `Ledger` was `token_expired`. After an account left a shard that was 2 hours ahead, every new request was `id_in_future`.

**Cause.** The SDKs read `ledger_leads` again only after `outcome_unknown`, which takes a lead of 24 hours.

**Fix.** They also read it after `id_in_future`, after an outcome whose ledger time is ahead of their own, and at a read if it is over 30 s old.

**Cost.** Those calls take one more round trip, of at most 2 s. The first request after such a move is still refused. A ledger object that makes no call after a clock jump cannot learn of it, since tokens are made offline.

**Tests.** `sdk/python/tests/test_id_clock.py` and `sdk/typescript/test/id-clock.test.js`.
