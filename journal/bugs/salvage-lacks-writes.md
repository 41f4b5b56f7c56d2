# A salvage can lack acknowledged writes (a limit)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** With most witnesses down, `--salvage` may lack the last acknowledged writes, or have half a transfer. It warns, and names the witnesses that did not answer.

**Why no fix is possible.** A write is acknowledged once a majority has it, and that may be just the majority that is down. The others' disks are then the same as if the write had never been made. To wait for every witness would let any one stop the shard.
For the same reason one shard's survivors can have their half of a transfer while another's lack theirs. Dropping the first half would drop every later write that may rest on it. Without the flag, the backup is refused.
