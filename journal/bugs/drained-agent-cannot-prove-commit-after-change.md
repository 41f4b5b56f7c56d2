# A commit at a draining agent was unknown after a change of members

**Found by** an independent test.

**How it showed.** A saved commit gave `ErrUnknownOutcome`, and called the agent a liar, since it showed no hand-over.

**Cause.** The hand-over was asked for as a new request. The worker's retired stream refused that, and so did the stopping agent and a full share.

**Fix.** No share or stop refuses it. The Go worker keeps a stream open until its answers are judged, and asks the next agent if that one fails. Only a hand-over that fails its checks is a lie.

**Test.** `TestAnAgentProvesWritesAfterAChangeOfMembers`, in "while it stops".

**Cost.** None.

**What is left.** By reading, the packages close an idle retired stream at their next tick, which could fall between an answer and its check.
