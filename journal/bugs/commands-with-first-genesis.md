# Commands with the first genesis.json failed after reconfigurations

**Found by** a test, written by a model, that runs 80 commands and the four services after an added shard, a retirement, two handovers, a new address and new role keys, with all shards and with each one down. The first two rows and the last were found by reading.

| Symptom | Cause | Fix |
|---|---|---|
| Every command and service refused a credential of a new operator key, and the planner its new key | They checked it against `genesis.json` before they connected | The validators decide. The local check only explains a failed connection. |
| `verify` called a proof of an added shard "NOT valid". `credential`, `proposal approve` and `member join` refused new keys and shards. | They read only `genesis.json` | They ask the validators if that file lacks what they need |
| `plan show` and `protocol show` were refused beside a valid `credential.key` | They connected with the replaced operator key | A command that only reads prefers the credential |
| A final statement failed while the account's shard was down | It checked there that the account exists | An entry with a balance shows that |
| `status` sometimes reported that an added shard's new member does not answer | It asked the former member, since the handover arrived only with the other replies | It asks again after it has learned a handover |
| `status` omitted an added shard and succeeded, if the governance took over 3 s | The command went on silently with `genesis.json` | It waits while a shard has a quorum, and otherwise warns |

**Cost.** An offline command with a wrong key waits up to 10 s for validators before it fails.

**Tests.** `slow_governance_hides_added_shard` and `first_genesis_after_reconfigurations` in `tests/bugs`. No test forces the race of `status`. The second omits commands that share their connection code with a listed one, such as most ticket operations, and the procedures of a host: `restore`, `ceremony`, `member join` and `member replace`.
