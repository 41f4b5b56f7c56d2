# A dashboard that is current, and says who blocks whom

## The problem

At 5eb5092 the page said "Serving" with every witness dead, named an old holder after a reload, and showed an outage as
"0 records". Reading the code gave three causes, and more cases of each:

| cause | cases |
|---|---|
| The script replaced whole cards, so it skipped any with a selection, a hovered link or the focus. | Every card. |
| A saved answer had no age. | A paged timeline. Hot records and "no evidence" from the last visit, whenever a fetch took over 250 ms. |
| A missing answer was added up as zero. | Records, sessions, rate, epoch, and coordinators called unreachable when nobody could tell. A lone witness, perhaps with an old disk, was believed about holders and hot records. |

The cure is f7711ae. Every answer carries the time at which it was asked, and a template shows it only under `Current`.
The limit of 10 s is two fetches that each wait for a hung witness, with a little slack.

## Keeping a selection

| option | verdict |
|---|---|
| Freeze as before, with a "paused" sign. | Not built. A tap would still stop the banner, and it is a second patch on the mechanism. |
| Replace cards regardless. | Not built. Nothing could be copied. |
| Patch the page in place, with Idiomorph (10 KiB, 0BSD). | Chosen. Nothing freezes, and the three partial views became one page. |

Patching has a trap: a selected session id could turn into the next holder's, and be pasted into `evict`. So each cell
with an id is keyed by its ticket, and the browser test requires that the selection is empty after a handover.

## A live timeline

A replay of 3 million records takes about 20 s, so it cannot be repeated each second. Building rows from a witness's
listings would miss every short hold, and could not tell giving up from releasing. So the dashboard keeps the shard's
state, and offers it to `history.Read` as an archive that ends there. That needed no change in `history`.

At 40,000 grants a second it was live after about 21 s and stayed so at every look, for 0.4 cores. The price is 2.3 GiB
for as long as the page is open, where 5eb5092 gave that back at once. Hence two records at most. One replay for all
the records in view would be cheaper, but a new record needs the log from the start in any case.

I first missed that a live timeline loses its past: 50,000 entries last about 20 s on a record with 750 requests a
second, and the rows would vanish under a reader. The replay in which somebody has paged is now kept, marked out of date.

The log has one step for leaving. A ticket gave up if it has no grant, or, if it is older than the replay, if the count
of holders did not fall.

## Long waits

The ledger holds no time for a ticket. Adding one changes the checkpoint's format and costs every request, so it was not
built here. "The holder has not changed" misses a long wait in a queue that moves. But tickets are drawn in order, so the
highest one known at each look dates all those below it. That gives a true lower bound: a waiter of about 43 s read 41 s.
It knows nothing from before the dashboard started, and sees only the 100 longest queues; the page says when that may
hide a wait. A time in the ledger would end both limits.

A search for a session could not use that listing, which has three tickets of each record. Witnesses now scan for one
session in the same bounded steps (ffaec3c).

## The time of evidence

No piece holds a time. The batch's time in the log lasts only as long as the log, and a cheat chooses its batch's number.
The time at which the dashboard first saw a piece is lost at each start. So each witness notes when it took a piece, its
file's time carries that over a restart, and the earliest is shown (0f1628b). A copy of a data directory that drops
files' times makes that witness's times late, and the others then decide.

Newest first lets reports bury a proof, so the two newest convictions are always in view.

## No evidence of its own

The probe was an ordinary client, so a failover could make it report a void receipt on its own record. Hiding pieces by key
would also hide those of real readers who share the profile. A public option to turn evidence off is a trap for users.
The probe is now a bare session marked `Observer` (d36a141). It still refuses a lie, but a lie told only to it leaves
nothing. With the mark removed, `TestItFilesNoEvidenceOfItsOwn` fails.

## The cost to the cluster

Two runs on a shared machine could not show one. The p99 of transfers, in ms:

| run | before | one viewer | replaying | following | after |
|---|---|---|---|---|---|
| first | 22 | 15 | 82 | 30 | 48 |
| second | 31 | 33 | 13 | 49 | 31 |

Both kept the 40,000 grants a second that were offered. The full 120,000 was not tried.

## Six faults that a browser found

Each now has a test in Chromium. The four scripts were run against the old page first, and failed.

| fault | cause | cure |
|---|---|---|
| "Waited at least 1m8s" for a waiter of 2.5 s. | The page took a witness's stall for a wait. A stall goes on while waiters give up and others come, on purpose, or a caller with a timeout would keep the alert silent. | The witness also times its first waiter, and the page gives both. Resetting the stall would have brought the silent alert back. |
| A green banner on a full shard. | The page had its own list of troubles. | It adds all that `status` advises, so new advice reaches it without a change. |
| One shard that was down hid the others' queues and rate. | An answer was whole or nothing. | An answer can lack shards, and the card says which. A listing needs a majority of its shard's witnesses anyway, so what it has is right. |
| It then also said that no read was granted. | The probe went round the shards in turn, and spent 2 s at the dead one. | A shard rejoins the turn when its read has ended. Skipping shards by their status would have been wrong for the first seconds of each outage. |
| "Longest queues" could leave out the longest. | A witness lists the 100 records that have stood still longest. Sorting those again cannot bring back one that was cut. | The same scan keeps a second list, of 16, by length. |
| A stuck lock's timeline was empty. | Its grant was older than the witnesses' log. | The page says so, and names the archive. Its test gets there by refilling each witness after a checkpoint, which is quicker than ten minutes' wait. |
| The leader and "safe to stop" came last, and moved. | They were below lists that change length. | They are under the banner, in columns of fixed width. |
