# Sweeping the relays, which lost

## The problem

Without any relays a round is 5 to 11% shorter at 120,000 grants a second, and 15 to 24% in the burst. Sixteen clients send each witness 11,000 to 17,000 a second, and each may wake it.
[Two trials](round-levers.md) had read them only after each proposal, and gained 6 or 7% in the burst. Neither paid what P8 needs.

## What the parts cost

Settings took turns every 0.3 s in one cluster, with a million records, on a machine of 32 cores that ran nothing else. These are rounds in ms.

| | at 120,000 | in the burst |
|---|---|---|
| as it is | 4.21 | 7.80 |
| no offers | 4.32 | 7.79 |
| a grace of 2.8 ms | 4.23 | 7.53 |
| the leader sends every frame too | 4.16 | 7.84 |
| the client writes them on another goroutine | 4.19 | 7.77 |
| the witness reads them and drops them | 4.15 | 7.31 |
| swept after each proposal, and not dated back | 4.42 | 7.24 |
| no relays | 3.98 | 6.59 |

We had suspected the offers, since in the burst a quarter of the frames outlast their grace. They cost nothing that shows.

## The sweep that keeps the promise

The commit "Sweep a busy witness's relays as each proposal comes" has it, with its tests. A busy link's socket wakes nobody. It is read when a proposal comes, or else by an exact timer after one grace.
Each relay counts as having come at the sweep before, but as no older than the grace, so that neither a cheat gains by it nor an honest leader pays for a witness's pause.

| | at 120,000 | in the burst | a second series, in percent |
|---|---|---|---|
| as it is | 4.28 | 7.68 | |
| swept before the proposal is handled | 4.58 | 7.99 | +4, −1 |
| and again between proposals | 4.50 | 8.18 | +2, +1 |
| swept after it, and the leader sends every frame | 4.42 | 8.38 | +2, −3 |
| before it, and not dated back | 4.44 | 7.46 | |

Reading sixteen links puts 0.2 ms before the echo. Dating back doubles the frames that are offered in the burst, and multiplies them by six at 120,000. And about twice as many countersignatures were held.
It saves up to 4% of the processor time, and in one series 7% of the burst's p99. That is not worth 200 lines beside P8, so the next commit removes it.
The kernel's own time of arrival would date most relays exactly, and was not tried.
