# A wave of commands fails (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** 500 commands started at once on the core that all five nodes had, on a busy host, and 427 failed. Ten at a time, none did.

**Cause.** The nodes turn handshakes away while too many wait, and a command has 10 s to open its client.
Many also said that the shard was not serving. [The excuse for busy witnesses](turned-away-taken-for-down.md) needed a majority to answer or turn the check away, and a starved witness may do neither.

**Change.** One busy witness now excuses silent ones, though not those that refuse connections. If most are silent, a command says that the shard does not answer in time, and names overload as a cause.
`TestWitnessesThatTurnHandshakesAwayAreNotTakenForDown` and `TestSilentWitnessesAreNotSaidToBeDown` failed before.

**Cost.** While one witness is busy and the rest hang, commands give up later.

**Tried, and not kept.** Most commands meet only silent witnesses, which look like hung ones. 444 failed before these changes.

| change | failed, of 500 |
|---|---|
| Silence counts for nothing if the command's own naps take twice their time, and `Open` waits while it is turned away | 450, 472, 482 |
| Also up to 4 s between dials that are turned away | 443, 468 |

Naps were often late by only a tenth or a third, since the kernel favours sleepers. Its own count was clear: a command's threads had run for 40 to 80 ms and waited for 5 to 18 s. Going by that is untried.

**Test.** [wave-of-commands-fails](../../test/known/wave-of-commands-fails), which is expected to fail.
