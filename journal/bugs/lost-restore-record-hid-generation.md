# A lost record of a restore hid every later payment

**Found by** a tester of the operator's tools, a model, on real processes. Release 0.2.0 has it too.

**Symptom.** The archive's mount was missing for the archiver's first 10 s after a restore. Blocks and inputs were repaired, and `archive verify` passed. After a later loss of every disk, a plan with the `genesis.json` from before that restore
exited with 0 and needed no consent. It had dropped the whole generation.

**Cause.** The archiver wrote `restores/` once per process, and only that object told a plan of the restore. Nothing checked it, nor `handovers/`.

**Fix.** A plan or a rehearsal fails if the archive has a segment or a commit of a later generation, unless the operator passes `--archived-restores ignore`.
`archive verify` names a missing record of a restore or a handover that archived blocks follow, and the archiver stores it again within 20 s.

**Cost.** A network with a restore or a handover has up to two more listings in 20 s.

**Test.** `tests/bugs/scripts/lost_restore_record_hides_generation.py`.
