# A revocation names its successors

## The problem

`revoke` checked that another coordinator could lead, and then sent the order. Two commands could each count on the other's coordinator, and leave none.
[The first fix](bugs/two-revokes-leave-no-coordinator.md) had them take turns by a lock. Since an accomplice could hold that, it had a time limit of 20 s, and the race came back after it.
A check that is apart from its act can always be raced, so the check had to move into the log.

## Options

| option | verdict |
|---|---|
| A shard counts the coordinators in its cluster file. | Nodes may have different versions of that file, and would replay the order differently. |
| A shard learns the coordinators from the leaders in its log. | It would not know a standby that has never led, and would refuse to revoke the only leader so far. |
| The order names one successor, and only shard 0 checks it. | The review's proposal. With three coordinators it refuses pairs of orders that are harmless, and the other shards rest on the command alone. |
| **The order names all that could lead, and every shard checks that one is not revoked.** | Built. Each shard's own log then keeps a coordinator, whatever order things arrive in. |

Checks in every shard bring a new fault: two shards can each refuse a different one of two orders, and neither can be undone. So a coordinator's order goes to shard 0 first, and to the others only once that has certified it.

A client's order names every coordinator in the operator's file, and goes to all shards at once, so that a shard which is down delays no other. That also covers
[a coordinator that is taken for a client](bugs/stale-revoke-leaves-no-coordinator.md): the order still needs one of those to be left.

## What it does not do

The ledger takes the operator's word that a successor is a coordinator and is up. An operator with an altered program, and the owner's orders against all coordinators, can revoke them all. That takes both of their wills, and is no race.

## Tests

`revoke_both.txtar` runs both commands at once on three shards, and fails without the ledger's check. The guess that it would also fail without the rule about shard 0 was wrong: it passed six runs of six,
presumably because each shard sorts frames by their send times, and so all tend to agree. `TestOnlyACoordinatorsRevocationWaitsForShard0` checks that rule directly.
