# A lagging witness beside a fast clock dated batches late

**Found by** reading, after [the last fix of dates](audit-dates-a-second-early.md), and shown with a log made by hand.

**How it showed.** One clock is 5 s fast, and another witness gets each batch 5 s late and has signed once. A history dated batches 5 s late, with no doubt, so `restore --until` kept too little.

**Cause.** A low signer's time was left out once a majority had agreed on a later one for 300 ms, and each of them had signed. That was a guess: agreement says nothing when a late witness can agree with a fast clock.
The earlier page said that no rule can tell this from one slow clock. That was wrong. The times of each batch are the same, but the order of the log is not: a witness that lags holds up the certificate that needs it.

**Fix.** Only what follows from "one clock of any majority is right" is used. A certificate is no older than its lowest signer, and exists before the batch that logs it is sent. So that batch and all later ones have a floor.
A time well under its batch's floor is a wrong clock's. Without that signer, the rest of a certificate still has a right clock, so the floor goes on rising, and the slow clock stays shown to be wrong.
If a majority is under the floor, most clocks were set back, and the floor is dropped.

| option | why not |
|---|---|
| Always start the range at the lowest signer | It is true, but one slow clock would put most batches in doubt for good. |
| Keep the agreement, and also want each member's signature to break the order | It ends the doubt in more cases, as when the slow clock's witness always signs. But it needs the same clocks to be right over many batches, and so would leave a smaller hole. Not built. |

| 1,000 fresh seeds each | logs with a wrong date, before and after | batches over 1 s in doubt, before | after |
|---|---|---|---|
| rules 1 | 0 | 26.8% | 15.6% |
| plain | 0 | 27.2% | 16.0% |
| one clock always wrong | 0 | 33.9% | 19.5% |
| a witness lags | 0 | 34.4% | 23.2% |
| it lags, the wrong clock roams, and machines stand still | 0 | 29.4% | 18.6% |

The shares are of every fifth seed. I had expected more doubt. There is less, since a proof outlasts the pauses and absences that ended an agreement.

**Cost.** If the slow clock's witness is in every certificate, its error stays in doubt, even when the others take turns. A clock that is slow by under 100 ms plus the time between two certificates is never shown to be wrong, and gives a range of that width.

**Test.** `TestALaggingWitnessThatHasSignedMisdatesNoBatch`.
