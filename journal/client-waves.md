# The client's side of the burst

## The problem

In 16 processes with Go's default collector, a transfer's p99 was 25 to 29 ms at 120,000 grants a second and 57 to 74 in the burst. The aims were 15 and 40.
250 direct clients had 39 against 30, a held record changed hands 212 to 242 times a second against 300, and flat out we had three quarters of the floor.

## The roofline

| | at 120,000 | in the burst |
|---|---|---|
| a round, ms | 4.35 | 8.6 |
| of which a call waits for its frame | 0.5 | 0.9 |
| checking the delivery | 0.09 | 0.24 |
| waking the caller | 0.09 | 0.38 |

So a client that took no time at all would shorten a round by a sixth. All else that it can give is processor time, since the load and the nodes keep about 24 of the 32 virtual cores busy.

With large frames on warm cores, a read costs its client 8 µs. In the burst it costs 24 in one process and 34 in sixteen, and at 120,000 it costs 54 and 94, with the generator and its checks.
The difference is paid for each frame and each wake, on cold cores. Of those 94 µs, writing to six sockets takes 15%, Go's scheduler 20%, certificates 8% and signing 4%. The workers themselves take 15%.

## How it was timed

Variants took turns in one cluster, 0.6 s each in random order, with a million records at Zipf 0.45. Cells are medians of a transfer's p50 and p99 in ms, over three to six turns.
The commits "Time the client's frames, wakes and generator behind switches" and "Time the frames that follow deliveries, part by part" have the switches.

## Sixteen processes

The first series had a quiet run, and one in which the host took 1.3 cores. That had the same order at 120,000, and noise in the burst. This is the quiet one.

| | at 120,000 | the load's µs a grant | in the burst | µs |
|---|---|---|---|---|
| as it was | 14.5, 24.1 | 94 | 35.8, 55.8 | 34 |
| the generator waits in the poller, as in all rows below | 13.8, 21.8 | 96 | 35.8, 55.3 | 34 |
| its beat is 1 ms, in place of 0.2 | 12.7, 18.4 | 83 | 26.4, 41.5 | 29 |
| four frames in a round by the clock, in place of seven | 12.4, 20.0 | 94 | 30.5, 55.3 | 35 |
| a frame once a delivery's holders have answered | 12.9, 19.2 | 93 | 32.5, 51.2 | 34 |
| and no turn for a call that cannot leave yet | 12.0, 18.4 | 94 | 30.5, 62.5 | 34 |
| and no needless alarm after a frame, and a short wait for holders | 11.6, 18.4 | 93 | 31.2, 52.2 | 34 |
| the row before that, with `GOGC=800` | 11.9, 18.9 | 93 | 33.3, 54.8 | 34 |
| or with no relays, as a bound | 10.8, 16.1 | 93 | 24.8, 45.6 | 34 |
| or with no check of certificates, as a bound | 11.4, 16.9 | 92 | 37.4, 71.7 | 34 |

The second series had what was kept. The host took 0.9 of a core in this run and 6 in the other, so **it compares nothing** by our rule, though the variants shared that alike.

| | at 120,000 | in the burst |
|---|---|---|
| as it was | 16.9, 28.7 | 36.9, 59.9 |
| the new client alone, with the generator in the poller | 16.9, 28.2 | 33.8, 55.8 |
| the new generator alone | 15.1, 24.6 | 27.1, 44.0 |
| both | 15.0, 21.2 | 23.8, 42.0 |
| both, with frames only by the clock | 15.5, 21.5 | 24.3, 40.4 |

**Most of the burst's gain is the generator's, and no gain of the product.** Sixteen generators woke 80,000 times a second, which took two cores. A job's wait for the beat still counts as its latency.
The client's own changes took about 3 ms off the p99 at 120,000, and little in the burst.

## What was kept

A delivery wakes its callers together, and they answer within microseconds. The frame now leaves as the last of them has, and otherwise by the clock, about four times in a round.
[An earlier form](frames-in-step.md) waited only for holders. With `Get` and `Apply` it would send the frame just before the woken callers ask again, so it now counts those too.
A fixed quarter of a round delayed a pin's commit in an idle session, which `TestLocksAreFreeOnEveryShardOnceACallEnds` caught. The wait now grows with the frames in flight.

Callers in a loop on one client, on a quiet host:

| callers | a held transfer's p50, before and after | an `Apply`'s |
|---|---|---|
| 8 | 7.1, 7.0 | 3.7, 3.6 |
| 64 | 7.7, 7.5 | 3.7, 3.7 |
| 512 | 9.5, 9.6 | 4.9, 4.9 |

In one process the main job's gain is within the noise: 10.8 and 15.4 ms against 9.9 and 14.3 in one series, and 12.5 and 18.8 against 10.8 and 16.3 in the other. The host took over half a core in both.

## What gained nothing

- **Garbage.** An eighth of the collections changed nothing in 16 processes, so we again cut none. A waiting caller's stack has three frames less, as it [once had](frames-in-step.md#together). That was not timed again.
- **Hand-offs.** They stayed at 203 to 234 a second under every variant, also when an awaited commit was not paced at all. A hand-off is one round, and the client has a tenth of that.
- **250 clients.** The p99 was 36 to 39 ms under five ways of pacing. One frame in a round saved an eighth of the load's and the leader's time, and no latency. With no relays it was 30, and with no check of certificates 31.
  Clients in one process could share that check, but real ones are not in one process. Seats are for workers behind gateways, and do not apply.

## Flat out

The servers are the limit. 25,000 workers got 659,000 grants a second and 50,000 got 645,000, at twice the latency. The load used 11.5 of its 16 threads in both.
The replay takes 1.4 to 1.5 µs a grant on one thread, which is that rate.
