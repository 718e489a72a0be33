# The ends of statements were not what their callers meant

**Found by** the testers of the connectors and of public use, both models.

| Symptom | Cause | Fix |
|---|---|---|
| With an end over 10 minutes ahead, the command and the SDKs returned a statement that later grew, although they promise a final one | They ignored that the page lacked `is_final` | They fail on such a page |
| `--until ...:59` and `--since ...:00` both omitted the last second | A missing fraction was 0 | An end without a fraction includes its whole second, also in `balances --at` |
| A final past balance and `statement --until` were refused while the index lagged | Both first waited for the shard's newest block | They wait for it only if the answer depends on it |

**Cost.** The tutorial of protocol 4 passed an end an hour ahead to mean "so far". No rule can tell that from the end of the current day, so a program like it must omit the end when it upgrades its SDK.
A warning would have kept it running, but an export would still have been incomplete. The HTTP API is unchanged, so installed SDKs keep working.

**Tests.** `statement_with_future_end_is_not_final`, `statement_omits_last_second` and `past_balance_refused_while_index_lags` in `tests/bugs`
