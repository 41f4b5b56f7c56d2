# The freeze

**The problem.** Nothing stopped writes before a move. In one trial, 3,455 transfers were acknowledged between the last backup and the stop, and the new cluster lacked them.
The [model](models-of-changes.md#the-freeze) gave rules 18 to 21. These were the choices left.

| question | chosen | instead of |
|---|---|---|
| How does an operator learn that a freeze is complete? | It repeats the order, and the certified answer is busy or done. | Asking witnesses, whose word on a tip may be undone. |
| How does the first shard's seal reach the others? | As a fact in the parcels that already carry outcomes, stated again every 500 ms. | A proof that the operator carries, which would leave half a cluster sealed if the command died. |
| What does a client get? | `ErrFrozen` at once. It matches `ErrUnavailable`, so existing programs treat it as an outage. | Waiting for the thaw. The first version's commands did that by accident, and would have hung for ever on a sealed cluster. |
| How are orders numbered? | By a counter that is at least the time in seconds. | A plain counter, which repeats after the owner's directory is restored from a copy. |

Rule 20 first had a backup see every shard complete before it copies any, because the model's copies were independent. A real backup is already a consistent cut, which follows each transfer's cites.
So it only checks afterwards that every shard's copy is complete under one and the same order, and says so. Anybody can repeat that check on the file.
The model now has this form, and keeps its promises. Without the cites it finds half a transfer, even under one order: a shard thaws before the other has stamped the freeze.

`restore` cannot tell a move from a recovery, in which there is no seal to be had. So it demands one only with `--move`.
