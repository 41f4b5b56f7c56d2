# An overloaded gateway costs locks

**Found by** our own runs of 25,000 clients.

**How it shows.** In the simulator a gateway gets three frames a second through for each of 20 busy clients, and holders lose their locks.

| cause | fix |
|---|---|
| A request used up its lease in the gateway's queue. Its caller got the grant with too little left for a respite to arrive. | A carried grant with under half of its lease left waits for one more renewal. |
| That renewal, a commit or a release waited behind its own client's requests. Only a plea lets those pass, and nobody pleaded for such locks. | A carried session pleads for them too. |
| The window allowed for two of the shortest recent rounds. In a lasting overload those had the window's own queue in them, so it grew. | A longer round counts only if its bundle had little ahead of it. |
| Pleading workers had no window, and pleas waited behind their frames. | They have one of their own. |

Each row is one simulated minute, with 15 kB/s on each of the gateway's links. One job in five writes. The figures are locks lost before their job was done, and commits that failed.

| clients, workers in each, hold | the first fix | the first two | all four |
|---|---|---|---|
| 20, 32, 200 ms | 0 and 19 | 0 and 0 | 0 and 0 |
| 20, 64, 200 ms | 195 and 165 | 29 and 91 | 0 and 0 |
| 40, 32, 3 s | 51 and 89 of 3,284 jobs | 419 and 119 of 3,087 | 1,201 and 231 of 5,800 |

In the last row more locks were lost than before, and fewer calls failed in other ways: 762 against 1,827.

An independent test switched each fix off in turn. Pleas for held-back grants caused most of that rise: they kept grants alive that used to expire unseen. But the one more renewal was as late as the request, so callers got locks that were lost at once.
Undoing the pleas and their window mended that row, and made 609 commits fail with 20 clients of 64 workers. So a grant now waits until half of its lease is left. These runs are of later code, with one seed each:

| clients, workers in each, hold | the first fix | all four | and the longer wait |
|---|---|---|---|
| 20, 64, 200 ms | not run | 0 and 4 | 0 and 4 |
| 30, 32, 3 s | 1,261 and 233 | 466 and 73 | 0 and 0 |
| 40, 32, 3 s | 136 and 129 of 3,195 jobs | 1,799 and 357 of 5,656 | 70 and 38 of 5,522 |
| the same, with the simulator's `Throttle` on the links to workers too | 179 and 90 of 2,997 | 941 and 193 of 5,253 | 464 and 125 of 5,159 |

The last row still loses more locks than with the first fix alone, though 453 calls fail in other ways against 1,540. A wait of at most one lease left 1,088 lost in the third row, and one of two leases left 160.

**Cost.** If every round takes over two fifths of a client's lease, its first grant waits for four leases. More pleas in an outage. If a gateway's path grows to over half a second, its window closes before it opens again.

**Open.** Pleas still share each link with a second or two of bundles, which a lease of 2 s does not outlast. With half as many frames for each client, the default lease does not either.
Holding a client's new requests back while its earlier ones were late was tried. It cut the losses in some of these runs and raised them in another, and a leader could use it to delay writes. A link for pleas alone has not been tried.

A trace of the test showed two more causes.

- The window follows the rounds, and so only the leader's link. Each witness's link carries the pleas too, and falls ever further behind, while the leader gives the witnesses the bundles that they lack. A respite took 1 s at first, and 7 s after a minute.
- A bundle with little ahead of it can be slow by its own size. Its round then counts as the path, and the window triples.

Both were mended for a trial. The gateway timed the witnesses' links with pleas of its own, and kept each bundle in the window for that long. Only a small bundle could lengthen the path.
These are single runs of 80 s. Each cell has the locks lost before their job was done, the other failed calls, and the jobs done.

| clients, workers in each, hold, writes | as it is | the path alone | both |
|---|---|---|---|
| 20, 64, 200 ms, none | 0, 0, 12,379 | 0, 0, 12,767 | 0, 185, 7,901 |
| 20, 64, 200 ms, one in five | 0, 0, 11,387 | 0, 0, 10,992 | 29, 30, 5,404 |
| 40, 32, 3 s, one in five | 95, 0, 5,901 | 51, 556, 4,579 | 85, 772, 2,079 |
| 60, 32, 3 s, one in five | 263, 2,448, 714 | 1,003, 1,723, 3,121 | 388, 2,452, 944 |

With both, respites took under 4 s. But the lease of 2 s was lost in every run and far less was served, so neither change was kept.

**Test.** `TestBusyClientsThatAllHoldLocksOutlastAnOverloadedGateway` allows no job to lose its lock. Its holder with a lease of 2 s is expected to.
`TestACarriedGrantWaitsUntilHalfOfItsLeaseIsLeft` and `TestARouteThatStaysSlowStillBringsGrants` check the wait and its end.
