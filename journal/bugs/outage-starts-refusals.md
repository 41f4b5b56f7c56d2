# After an outage, a lightly loaded client refused calls

**Found by** an independent test of [the refusal of calls in an overload](overload-collapse.md#refusing-calls), which caused it. That page has the figures, and a first attempt that failed.

**How it showed.** An outage outlasted the calls' deadlines. The client then refused new calls that would have succeeded: about 900 of 5,000. They wrote nothing.

**Cause.** Any call that gave up unsent counted as a sign of overload, and so did a large backlog. An outage gives both. It also leaves the estimate of a round long, so new calls looked hopeless, and each refusal kept the refusals going.

**Fix.** A call counts only if, for all of its time, the session's answers left requests waiting for the window. That begins with an answer, so a call that was made in an outage does not count, however short the outage is. A call across shards counts from its first request.
A backlog counts once the window has been full for an eighth of the new call's time. A client that was overloaded before the outage still is.

An independent test then found that a second outage still started refusals, if it began while the first one's backlog filled the window. With 30 to 100 ms between outages, 1,122 to 2,745 of 6,100 to 8,900 calls were refused on real processes.
So a call does not count either if it met a silence of over half its time. None was refused in the same three runs, and 18 to 37% more succeeded.

**What failed.** These were tried in the simulator, in place of the full window.

| a call counts if, for all of its time | result |
|---|---|
| the session was saturated, and no answer was overdue | Answers are overdue in an overload too. Twice as many calls were left to their deadlines as the test allows. |
| the session was saturated | Long writes wait for credit while rounds are short. Four loads kept 14 to 50% of their capacity. |

**Cost.** Refusals begin about a round later. The simulator's overloads keep 113 to 300% of their capacity, against 103 to 300% before.
On real processes the two scenarios lost no lock in any run below. They had 8 cores of a host whose load average was 70 to 340, so the figures show no more than that.

| worst 2 s, as a share of the capacity | deadlines of 250 ms | of 2 s |
|---|---|---|
| before | 47, 58, 31% | 19, 68, 16% |
| with the full window, in turns with those | 70, 67, 33% | 60, 73, 14% |
| the same, later | 20, 22% | 42, 67% |
| with silences too, in turns with those | 30, 32% | 25, 56% |

A client that cannot work off an outage's backlog within a new call's deadline is overloaded, and does refuse calls. That happened on two cores that also ran the nodes and two other busy programs.

**Tests.** `TestNoCallIsRefusedAfterAnOutageThatOutlastsItsDeadline`, `TestNoCallIsRefusedAfterOutagesInQuickSuccession`, `TestNoCallAcrossShardsIsRefusedAfterAnOutage` and `TestWhichCallsASaturatedSessionAdmits`.
