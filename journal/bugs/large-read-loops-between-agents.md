# A read that took two seconds never ended if the worker had two agents

**Found by** an independent test.

**How it showed.** On 40 Mbit/s, a `Get` of 10 MB moved from agent to agent until its deadline.

**Cause.** Only a whole answer showed life, and the stamp's was behind the large one.

**Fix.** Any byte shows life. The stream exists only once the peer's certificate has been checked, so a stranger's bytes never count.

**Test.** `TestAnAnswerThatKeepsComingIsNoSilence`.

**Cost.** None.

**What is left.** By reading, a large write on a slow uplink still keeps the stamp back, and the agent sends nothing meanwhile.
