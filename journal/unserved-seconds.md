# Counting the seconds in which nobody served

With the provider down for 31 of 59 seconds, `audit` reported 8 late writes and no outage. Eight workers had each waited in one call. The contract is about replies, and the worst failure left the fewest.

## Who can say that the provider was down

| option | for | against |
|---|---|---|
| Gaps between the log's batches | It needs nothing new, and works on old archives. | A gap looks the same when the witnesses were down. A leader that makes empty batches leaves none. |
| A prober that calls every second | It sees what a worker sees. | It is the bank's word, and it cannot tell whose fault a silence is. |
| Witnesses put their word into the next batch | The archive would keep it with no more code. | The accused would carry its own accusation, and a provider that never returns would leave no record. |
| Witnesses agree on one joint statement | A claim would be smaller. | It is a second agreement protocol, which must work exactly when things are broken. |
| **Each witness signs its own seconds, and the reader counts** | It needs no new message between witnesses, and costs a round one flag. | It needs most clocks to be right. |

Only the last was built. Witnesses state the served seconds too, because a witness that is down can state nothing. Their own outage is then simply a second that no majority has stated.
Consecutive seconds that are alike share one span of 20 bytes, so a quiet month is one span.

## What each rule is for

Each rule was taken out in turn, and the simulator's cases run without it.

| rule | without it |
|---|---|
| An empty batch is no service while a frame has waited for a second. | A leader that ignores a read for 10 s is charged 0 seconds. A waiting write needs no such rule, since it already stops the countersignatures. |
| A statement lists whom its witness heard, and the majority must all have heard each other. | With three witnesses that each hear only the next, each thinks that it has a majority. 9 seconds are charged in place of 0. |
| A second is settled 400 ms after its end, and service just before it counts. | Two of six random runs state a second falsely. A witness believes in a dead peer for that long. |
| A pause or a step of the clock strikes out the open seconds. | Clocks that jump an hour in an outage of 10 s give 3,609 seconds. |
| A witness whose disk or checks take 250 ms is not fit. | Slow disks at all witnesses give 12 seconds in place of 0. |
| Nor is one that stays behind its peers. | A needed witness that cannot catch up gives 10. |
| A witness states nothing for 2 seconds after it was unfit. | Links that return late give 1. |

The first cases passed without any one of the last three rules, so each got a case of its own.

Fifteen more seeds then showed witnesses vouching for seconds in which most had been cut apart for about 350 ms. That is too short for a peer to count as down, so a witness now also notes each silence of 250 ms as it ends.
One seed seemed to show a certified second charged as unserved. Its only batch opened an epoch while reads waited, and answered none. There the test's idea of service was too coarse.

The first plan had a witness judge whether its peers were slow, as it does before it blames a leader. But a peer's tip is always a little stale, so a leader that made empty batches would have kept that excuse alive for ever.
With the list of whom it heard, each witness need only judge itself.

## Results

Five witnesses and two coordinators ran four shards as real processes, with eight workers. Both coordinators were killed for 31.0 s of a minute, and later three witnesses were stopped for 5 s.

| | `audit` before | `claim` |
|---|---|---|
| unserved seconds | none | 30, in each shard and in all |
| seconds that the witnesses do not vouch for | | 9 to 11 |
| replies over 200 ms | all counted alike | 44, and 19 listed apart |

The file had 3,945 bytes. A second run, through two gateways, also gave 30 seconds.
Two hangs of 6 s, before and after a witness was replaced, gave 4 seconds each. In 38 s of overload on a busy host, with transfers waiting 15 s, the witnesses vouched for every second and called none unserved.

All 30 were listed under the second coordinator, although each had led two shards. It died a moment later than the first, and the witnesses had called on it in between.
That is true as it stands, but it shows how little the name means. When nobody serves, every coordinator has failed, and the manual says so.

## From seconds to milliseconds

Whole seconds counted three hangs of 10.0 s as 9, 8 and 9, and one of 10.9 s can hold only nine. Calling a partly served second unserved would mend that, but each stated second must be true.
So under rules 5 a statement has a flag, and counts milliseconds. The diary runs one algorithm with a unit of either size.

| in the simulator, at three points of a second | counted |
|---|---|
| 0.7 s | 0 |
| 1.1 s | 0.71 to 0.74 s |
| 10.0 s | 9.61 to 9.64 s |
| 10.9 s | 10.51 to 10.54 s |

The missing 0.4 s is the margin after the last countersignature.

| question | choice | the other way |
|---|---|---|
| Who drops gaps of under a second | The witness, which keeps a gap open until it is that long. | If the reader did, rounds of half a second would add four spans a second to every statement, and both verifiers would need the rule. |
| `unserved_seconds` | It stays a whole number, rounded down, beside `unserved_ms`. | A fraction would break programs that read it. Rounding to the nearest could claim more than there was. |

I had guessed that an outage's end needs no margin, since some witness of any majority signs before a certificate exists. Once the random test checked each millisecond, five of its six runs failed.
A new epoch opens with an empty batch, 10 to 20 ms before the waiting frames are served, and witnesses called that time unserved. Such a batch now counts if service follows within 0.4 s.

**The floor of a second is not sharp.** One random run counted 569 ms of a gap of 977 ms. All of that time was unserved. But one witness had missed the last batches before the gap, and another signed 32 ms late after it, so both saw over a second.
A floor of 1.4 s at each witness would rule that out, and would count a gap of 1.3 s as nothing, which is wrong by more than a second. So the floor stays, and the manual says so.

## What stays open

A witness that has rebooted regains good standing only in a new epoch. So if most reboot during an outage, the provider is not charged for the rest of it.
With most clocks wrong by different amounts, two witnesses could agree on a second that each saw in a different outage. Every random run of the simulator checks the total against the true stall, with such clocks too.
