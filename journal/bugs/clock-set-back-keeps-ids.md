# clock-set-back-keeps-ids

**Found** from the journal, and then shown on real nodes. After clocks were set back, `Once` ids and idle sessions stayed, and the shard filled.

Its cause, fix, tests and cost are those of [clock-set-back-locks-out-a-key](clock-set-back-locks-out-a-key.md).
