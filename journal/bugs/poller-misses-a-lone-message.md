# The poller missed a lone message

**Who found it.** Its author, a quarter of an hour after it had reached main. No release had it.

**How it showed.** One of 1,500 clients that were opened in turn got "no agent answers" after 10 s, on an agent that was idle.

**Cause.** The poller had been changed to wait in Go's own, by a second epoll set that watches the first only while that is empty. It looked, found nothing, and switched the watch on.
Linux then tells of what is ready already, but only if the first set is not still on the second's list of ready ones. Nothing ever read that list, so it mostly was. A message that came between the look and the switch lay unread until any other came.
Under load the next one came at once, so no test or benchmark had shown it.

**Fix.** The poller looks once more after it has switched the watch on. That costs one system call each time that it goes idle.

**Test.** `TestAByteThatComesAsThePollerGoesToSleepIsRead` sends single bytes at about the end of a beat. It failed in five of five runs without the fix, and passed 25 with it.
