# A restore around a handover lost payments that f+1 intact disks had

**Found by** a tester of the operator's tools, a model, on real processes. Each case lost 30 of 30 settled payments, and the plan exited with 0.

| The intact disks | Why the plan missed one |
|---|---|
| A lagging member and the former member | The former member's summary had the handover. The plan learned it, dropped that connection, and asked the successor, which had never started. |
| A lagging member and the new member | Only the new member knew the handover, so the plan never dialed it, although `genesis.json` had its approved key and address. |

The plan had one connection per validator id, to the newest key that it knew. But the promise is about the signers of a block, whichever committee that was.

It now also dials every other key that an index has had in this generation, and the approved successor (`OtherMembers`). Their disks are sources, and their handovers count, since both are verified.
They do not count among the f+1 intact disks, so the plan warns unless the newest committee has as many.

Former members are usually gone, so the plan cannot wait for them. It waits 10 s after the last host, which every restore after a handover now costs.
A faulty former member can stall the plan as a member can, and `--exclude` leaves out all keys of an index.

The tests are `plan_ignores_former_members_disk.py` and `plan_never_asks_new_member.py` in `tests/bugs/scripts`.
