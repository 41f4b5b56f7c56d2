# The audit counted part of an outage twice in an Apply across shards

Found by an independent test of evidence and audits.

**How it showed.** A majority of witnesses was paused for 12 s. No call took over 12.3 s, yet `audit --reply-time 15s --late` listed some at 19.2 s.

**Cause.** The client added up a call's rounds as if each followed the one before. They overlap once an outage outlasts the lease:

- The home's decision waits for the whole outage, and the pin's session gives its lock up after 5 s. That round was added to the decision's.
- A reservation waits for the whole outage, and the next attempt begins after 4.5 s. The attempts were added.

**Fix** (`span/timing.go`). Each round is an interval, and a call takes the time in which any of them was under way. That also replaces the rule for the last rounds, which run side by side.
Capping the sum at the call's own time would still have counted waits for locks against the provider.

**Test.** `TestAnApplyThatAnOutageCatchesReportsTheTimeThatItTook` pauses the witnesses in each of the four rounds. Without the fix it reports 19.0 and 19.5 s for the two above.

**Cost.** One small allocation for each call across shards.
