# Cheaper relays that keep the bound

## The problem

[The rule against held writes](held-writes.md) had each write relayed to five witnesses at once, and offered by each of them at once. At 120,000 grants a second
that took a fifth of a witness's time and a sixth of the leader's. In the burst it made the round 1.2 ms longer, and the hottest account keeps up only while a round is under about 6 ms.

The first idea was to relay only writes that are 5 ms old. It removes nearly all the cost, but lets a cheat hold a write for 8 ms in place of 3, and
[the simulation](delay-models.md) shows that this gives it back nearly all its gain: 32% of the mean reply on a saturated record, against 15%. So the bound had to stay.

## What the parts cost

A throw-away patch switched between variants every 200 ms on one 32-core machine. It also had one sync a batch, and sent batches before the leader's replay.
The round is the mean of three runs, and differences under 0.4 ms are noise.

| what is on | round in the burst, ms | cores at 120,000: leader, a witness | messages of offers a second | held countersignatures |
|---|---|---|---|---|
| no relays | 5.6 | 3.0, 1.55 | 0 | 0 |
| relays written, read and dropped | 6.2 | 3.0, 1.74 | 0 | 0 |
| also held, but never offered | 6.8 | 2.9, 1.83 | 0 | 1.6% |
| all at once, as before | 6.8 | 3.6, 1.93 | 2,400 | 0.8% |
| offered after 1.5 ms | 6.4 | 3.0, 1.86 | 900 | 0.9% |
| offered once a batch 2 ms later lacks it, or after 3 ms | 6.4 | 2.9, 1.85 | 200 | 1.3% |
| that, and a relay brings no turn of its own | 6.7 | 2.9, 1.82 | 200 | 1.4% |
| that, to f+1 witnesses only | 6.1 | 3.0, 1.72 | 200 | 1.4% |
| that, and relays gathered for 1 ms | 6.3 | 3.0, 1.76 | 500 | 1.7% |
| gathered for 2.5 ms | 6.0 | 2.9, 1.67 | 500 | 1.6% |
| relayed only when 5 ms old | 6.0 | 3.0, 1.55 | 500 | 0 |

Half of the cost is socket writes, reads and wakes, which only fewer messages cure. The leader's part is reading offers, so digests would not help it.
Offers also beat 180 to 300 frames a second to their batch, and those lost their MACs. With late offers about 5 did.
In whole bursts, a transfer's p99.9 was 291 and 819 ms as before, 184 and 291 with late offers, and 82 and 116 with gathering too.

These lost:

- **No offers.** An honest leader earned up to 31 delay records in three seconds.
- **Relays to f+1.** There is no bound at all if one of those signs without hearing the client.
- **Gathering for 2.5 ms.** It leaves the offer no time.
- **Polling the clients' links** every 700 µs. It saved no processor time, and held 9 to 10% of countersignatures.

## What was built

Gathering was built as described here, and later [removed](#gathering-was-removed). The late offers stay.

The tolerance runs from when the client sent the write to the leader, and has two parts. The first half, and at most 1.5 ms, is the **grace**, which is for that copy.
A client may use two thirds of it to gather relays, and states each write's age. A witness sends its offer when the grace ends, unless a batch has brought the frame.
The rest is for the offer's round trip. Blame counts from the real offer, so a cheat's record can start up to 1.5 ms later than before. Its replies stall just as soon.

### Why the offer does not wait for a batch that lacks the frame

That variant sends the fewest offers, and was the favourite. But it offers at the very moment when holding starts, so a key that sends the leader nothing, or overstates its ages,
makes witnesses hold batches for the offer's round trip. The commit "Offer only once a batch lacks the frame, or at the tolerance" has it. In the simulator, beside one such key:

| the key's ages | that variant: held, others' mean read | the grace: held, others' mean read |
|---|---|---|
| an honest key | 3.65 ms | 3.73 ms |
| zero | 24%, 3.90 ms | 0, 3.64 ms |
| random | 26%, 3.86 ms | 0, 3.64 ms |
| as high as possible | 48%, 4.28 ms | 0, 3.64 ms |

The planned cure was to distrust such a key for a while. On paper each form of it failed. A witness cannot tell a lying client from a lying leader, so to ignore a distrusted key's ages would
give a cheat a millisecond more. Honest keys hold 1% of the burst's batches, and all of a bank's workers may share one key, so a long distrust would undo the gain, and a short one would stop nobody.
With the grace no key has the power to begin with, and witnesses keep no opinion of any.

### Details that matter

- **Ages that go backwards** would have a later frame offered before an earlier one. The leader would skip it, and be blamed. So an offer takes along its session's earlier frames.
- **A batch that only shows the frame** and is never stored would put off the offer, and so the blame, for ever. The first late batch without the frame ends that.
- **A lone write is relayed at once.** With no earlier frame in flight, it is unlikely to get company, and a timer would cost an idle client one more wake.
- **An age counts for at most the grace.** So a client that is paused while it gathers loses protection for the rest of its pause, as it did when it was paused before its relay's write.
  On a machine with more running threads than cores, a relay's oldest write was 1.1 to 1.2 ms old at the median, and 1.6 to 2.0 at the ninth decile. Counted from its arrival at a witness, no write's bound is ever longer than before.

## What each rule gained

Three rounds took turns on a quiet 32-core machine, with a million records, 3 s at 120,000 grants a second and 3 s of the burst. The code had one sync a batch, and still sent batches after the leader's replay.

| | a transfer's p99 at 120,000, ms | in the burst | µs a grant at 120,000: the leader | the busiest witness |
|---|---|---|---|---|
| before | 19.7, 16.1, 17.9 | 49, 46, 59 | 32.4 to 33.0 | 19.3 to 19.5 |
| late offers alone | 15.9, 17.1, 17.7 | 53, 42, 47 | 30.7 to 30.9 | 17.9 to 19.3 |
| and gathered relays | 18.9, 17.7, 16.9 | 46, 49, 54 | 31.2 to 31.8 | 18.0 to 18.7 |

Late offers save the leader 6% and a witness about 3%. Gathering saves a witness about 3% more, which is within the spread. Neither moved the p99 beyond the noise. The variant that waits for a batch was not timed again.

## What a cheat gains

`TestLateOffersGainACheatNothing` measures how long after a write's sending a read can be made, and still be answered first. Links take at most 20 µs, and the tolerance is 3 ms.

| the leader | relayed and offered at once | gathered and offered late | gathered, with ages ignored |
|---|---|---|---|
| holds each write for 4 ms | 2.84 ms | 2.83 | 3.84 |
| for 8 ms | 2.87 | 2.75 | 3.86 |
| stamps writes together every 9 ms | 2.85 | 2.82 | 3.13 |

## Gathering was removed

It was timed again once batches were proposed before the leader's replay, in three rounds on a quiet machine. The first run without it lost processor time to the host.

| | a transfer's p99 in the burst, ms | p99.9 | µs a grant in a witness at 120,000 |
|---|---|---|---|
| gathered | 63, 54, 57 | 1,040, 901, 705 | 20 |
| relayed at once | 133, 50, 42 | 1,393, 827, 582 | 20 |

So it showed no gain twice, against the 5% of a witness's time that the throw-away patch had promised. And it had a price: a late timer or a pause in the client left a write unprotected for longer.
The commit "Relay each write at once again" removes it, with the ages. A relay now says only whether the leader has just been sent its frames. If a witness becomes much cheaper in other ways, gathering is worth another trial.
