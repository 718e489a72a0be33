# 2f+1 retired keys forge an offline proof

**Found by** the developer of handovers, a model. It is open.

**Symptom.** 2f+1 keys of one former committee can sign a header with a height and a time from before their handover, and it verifies.

**Why no verifier can fix it.** A released proof is a header, 2f+1 signatures and a Merkle path, and must stay valid offline. Take two histories: in one the committee has certified header A at some height, and in the other B.
Leaked keys can produce, byte for byte, the proof of B that the second history has. The verifier's other input, `genesis.json`, has the hash of the committee's last header, which tells the histories apart only with all headers in between. So a verifier that accepts the true proof in the second history accepts the forged one in the first.

| Option | Verdict |
|---|---|
| Require a path to a newer certificate, as after a restore | Every stored proof would stop verifying offline at each handover, and replacing a member is routine |
| Keys that evolve, with the old ones erased | It helps only if the hosts erase them, which is the present advice. It also changes every signature format. |

The same holds for an SDK that does not know of a retirement or a handover: a dishonest gateway can withhold that, and nothing else tells the SDK.

**Test.** `retired_keys_certify_no_block_from_before_their_handover` is expected to fail.
