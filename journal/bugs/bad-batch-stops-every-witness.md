# A batch that made the rules panic would stop every witness (not shown)

Found by an independent review of what the journal and the manual admitted.

No such batch is known, so no test can show the symptom. It is a risk of running the same rules everywhere, and has moved from the known issues to [the limits](../../docs/limits.md#not-checked).
[replay-panic-repeats](replay-panic-repeats.md) has the searches for one.
