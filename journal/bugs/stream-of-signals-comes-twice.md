# In a stream of signals to the group, one came twice

**Found by** `TestRunPassesOnEverySignal/to_the_group`, which failed twice on a busy machine, and in none of 40 runs on a quiet one.

**Cause.** `run` asks its sentinel about a batch of signals, takes in those that came meanwhile, and asks again. At 16 signals it stopped asking, but had already taken more in.
One that had come just after the last answer was judged with no question, counted as `run`'s alone, and was passed on.

Reading showed a second way. The sentinel's word was forgotten after a second, counted up to the moment of judging. So a stall of `run` itself could do the same.
We kept no trace of either failure, and cannot say which way each took.

**Fix.** A batch is bounded as it is filled, so each of its signals is asked about. The sentinel's word is forgotten only between batches, and only if no signal was waiting.

**Test.** `TestNoSignalOfAStreamIsJudgedBeforeTheSentinelIsAskedAboutIt` plays the first way with a scripted sentinel, and failed every time before the fix.

**Cost.** None.
