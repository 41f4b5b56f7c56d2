# A standby tells a thin link from a slow reader

## The problem

[To lose no epoch on a thin link](thin-links.md), witnesses stopped counting the time in which a large frame was leaving for the leader, up to 8 s. A cheat that read slowly got that time too.
In the simulator it kept a small write waiting for 10.0 s behind a MiB, where 0.2.0 allowed 2.0. For 7.4 s it did not even get a record.

The leader's link cannot show which of the two it is. But the time is given because a failover would not help, and that can be tested.

## The options

| option | why not |
|---|---|
| Let later requests pass a large write after 2 s, or take it up only once the leader has it. | Either weakens the rule against held writes. |
| Give the time only to a leader whose predecessor has failed at the same frame. | A thin link would cost an epoch again. |
| Have the owner state the link's rate. | The default would have to lose one of the two promises. |
| **Have a standby fetch the frame too.** | We built this. |

Once a large offer has been open for 250 ms and has been given any such time, the witness names it to the standbys. One that gets the frame tells all witnesses.
The leader then has twice as long as that took, or its usual time if that is more. The standby keeps the frame, so it need not fetch it as the next leader. No message is new.

All three cheats in the test now stall for 2.01 s, against 7.4, 10.0 and 2.3 before. The third only asked for the frame again and again.
If every standby is as slow, down or in league with the leader, the 8 s remain. Such coordinators could stop the shard for as long as they like in any case.

## What it costs a thin link

Both coordinators were behind one shaped link, with five witnesses and eight clients, on a busy host.

| the standby's copy | one write of 1 MB at 4 Mbit/s | 10 a second at 30 Mbit/s |
|---|---|---|
| none | 5.9 to 6.6 s in 3 runs | 1 of 51 runs lost epochs, and the median saved 25 writes |
| goes on to its end | 7.0 and 9.7 s, and one run lost 2 epochs | 0 of 3 |
| is given up after 750 ms | 6.5 to 9.3 s in 5 runs | 2 of 21 lost epochs, and 1 left a record |
| **is given up after 400 ms** | not run | 0 of 32 lost an epoch, 1 left a record, and the median saved 25 |

We had expected a whole copy to be harmless if it was rare. It is not, since the one write that needs the 8 s is the one that it competes with.
With 750 ms, the standby's fresh connection sometimes won on the link that it shared. A standby that gives up hangs up on that witness, since nothing else stops a message, and tries no other for 10 s.
So a standby needs about 21 Mbit/s to outpace a leader at a MiB.

One write of 1 MB a second at 10 Mbit/s lost epochs in 3 of 19 runs with no copy, and in 5 of 21 with 750 ms. So that [limit](bugs/thin-link-still-storms-epochs.md) begins sooner than single runs had shown.
