# A wave of commands fails (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** 500 commands started at once on the core that all five nodes had, on a busy host, and 427 failed. Ten at a time, none did.

**Cause.** The nodes turn handshakes away while too many wait, and a command has 10 s to open its client.
At least 12 also said that the shard was not serving. [The excuse for busy witnesses](turned-away-taken-for-down.md) needs a majority to answer or turn the check away, and a starved witness may do neither.

No fix was tried. To take one busy witness for a live shard would hide a real outage from a crowd.

**Test.** [wave-of-commands-fails](../../test/known/wave-of-commands-fails), which is expected to fail.
