# The identity of a payout

**Problem.** A payout was identified by the path of its file. A symbolic link paid everything twice, and next month's file under the same name skipped its equal rows with exit code 0.
All request ids had the time of the first run, so a row added a day later was refused for good.

| Identity | Why it is not enough |
|---|---|
| The canonical path or the inode | A copy, and an editor that saves by renaming |
| A hash of the contents | Correcting one row pays all others again, and two equal months are one |
| A required name | Exact, but it breaks every existing script |

So a batch has an optional name, and the payer's journals are kept in one directory. Without a name the contents are compared with them, and a doubtful case is refused with both
ways to resolve it. A next batch that repeats all paid rows looks exactly like added or corrected rows. We first guessed by age, with a limit of 3 days, which underpaid daily files with
exit code 0. Paying the new rows and then failing is no better, since a new batch would pay them again. So every edit after a payment needs `--amend` or `--batch`.

Each attempt now records the time of its id before it is sent, and each rejection is recorded. Version 1 recorded neither, and could make one more attempt per run. For its journals the ids of
all those attempts are resent first, and a new one follows only their certified rejections.
