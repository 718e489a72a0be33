# A process that kept restarting fired no alert

- **Found by** the tester of assumptions about libraries and services.
- **Symptom.** An indexer that exited every 30 s, and that systemd restarted, fired no alert.
- **Cause.** Each rule needed 30 s of one state. A start reset `ProcessDown`, and an exit made the other series stale.
- **Fix.** Every process exports its start time, and `ProcessRestarting` counts the changes. The rules for readiness, quorums and the index keep the last sample for 20 s.
- **Cost.** Two deliberate restarts within 5 minutes raise a warning.
- **Tests.** `test_processes_that_restart_between_scrapes`, and the restart loops of `packaging/alerts.test.yml`.
