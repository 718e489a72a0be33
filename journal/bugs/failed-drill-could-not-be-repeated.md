# A failed drill could not be repeated

- **Found by:** a tester of the restore, a model.
- **Symptom:** After one host had failed in a drill, the repeated plan waited forever for that host, and neither side named a cause.
- **Cause:** The plan gives the operator and the successful hosts the copy's new network id. The failed host kept its former one, and a connection needs equal ids.
- **Fix:** A host takes the copy's `genesis.json` as soon as it has accepted the plan, before any step that may fail, and moves its old data directories aside. A host that never
  got the plan still has the former id, so the waiting plan names the validators whose hosts are of another network.
- **Cost:** A drill's host that fails has already moved its data directories to `data.before-restore-N`.
- **Test:** `failed_drill_cannot_be_repeated.py`
