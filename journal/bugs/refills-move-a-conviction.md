# After two witnesses got new disks, a second claim counted an old conviction again

Found by an independent test of 0.6.0. It is fixed from rules 6.

**How it showed.** A coordinator was convicted once. In a later period, two of three witnesses were refilled within a minute. A claim from a new archive counted the conviction again as proved, and both claims verified.

**Cause.** A conviction is dated by any majority that saw it within a minute. That is safe while each witness states it once, since any two majorities share a witness. A refilled one has forgotten its word, and stated the time of the refill.

**Fix.** A witness states a new conviction only when it is in good standing with a majority, and every peer that it hears has said what it knows (`wire.Sightings`, `diary/convictions.go`).
It takes the earliest date that a peer has stated. If none has, it takes the time by which a majority had seen the evidence, so all come to the same second. Statements keep their form.

Two more ways to a second date were closed, under any rules:

- The witnesses of other shards stated the conviction too, when it reached them. A shard that heard late signed a second date. They now leave it out.
- A witness keeps 256 statements, and stated a conviction again once it had dropped that one, with the time of the evidence's file. Statements with convictions now stay, up to 128 of them.

**Options that lost.**

| option | why not |
|---|---|
| State no date if the disk is newer than the accused epoch. | An epoch can last for months, so two refills would make its leader safe from claims. |
| Send the date with the evidence. | A client can hand the evidence in before a peer does. The test does that. |
| Agree on the first time that any witness saw it. | A lone witness's sighting would put the conviction into a period whose claim may have been sent. |

**What it rests on.** A refilled witness regains its standing only through f+1 peers, so one that knows the date has been in touch with it. If every such peer fails in the moment between that and the answer, a new date can still be agreed.
So can one for a conviction that has been pushed out of all witnesses, and is handed in again after most have been refilled.

**Tests.** `TestRefillsMoveNoConviction` (empty and old disks, and witnesses that were down), `TestAShardThatHearsOfAConvictionLateGivesItNoSecondDate` and `TestAConvictionKeepsItsDateThroughManyStarts`.

**Cost.** One new message, sent only while a conviction awaits its date. A proof that is handed only to another shard deposes its culprit there, but is in no claim until it reaches its own.
