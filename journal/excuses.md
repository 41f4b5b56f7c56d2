# Who controls each excuse

Each excuse spares an honest leader. Independent tests with altered coordinators showed that a leader could bring many about itself. This list is from reading `witness`, `hold`, `election` and `lease`.

| excuse, credit or reset | who controls it | now |
|---|---|---|
| No judging, and no end to an outage, without a heartbeat | leader | Any message counts. |
| An outage of witnesses restarts debts; slow disks and checks excuse silence | witnesses | Kept. |
| An epoch restarts offers, expiries and parcels | provider | Only for deposing. After two epochs and a second, each leader gets a record. |
| An epoch wipes out the habit of overtaking | provider | Kept for each coordinator. |
| A new-view batch on a full log is not held | leader | Only if it is empty. Unchecked: whether settling it frees earlier held reads. |
| Gaps under 600 ms and unsettled time count for no lease | leader | At most 3 s in one silence. |
| Boot number zero escapes blame | leader | Such a heartbeat is ignored. |
| "Too few view changes" escapes blame | leader | Once, until it opens an epoch. |
| A refusal closes an offer, and certificates may lag 3 to 6 s | leader | [Such a refusal holds later batches](bugs/altered-coordinator-hoarder-answers-reads-first.md) until it is settled. |
| Leases are scanned, and expiries and parcels age, only at certificates | leader | Batches bring scans too, and a leader that serves frames is a debtor. |
| A gap over 600 ms counts as 150 ms of a lease | leader | Kept: it costs the epoch. |
| An epoch restarts room notices and the census | provider | **Open.** |
| Travel time, named offers, time for many expiries, catching up, doubled limits | leader, in part | Kept: each is bounded. |

Witnesses also [refuse to echo](bugs/altered-coordinator-failovers-hide-a-held-write.md#the-order) a batch that overtakes an overdue write.
