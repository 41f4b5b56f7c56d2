# `run` said that a failed command had left `cat` running

Found while timing the [marks of `run --once`](../run-marks.md).

**How it showed.** On a busy machine, 3 of 250 runs of `false` said that a `cat` had been left running, and was stopped. The status was right.

**Cause.** That `cat` is the guard's own bystander, which it had just killed. While a process is being reaped, `/proc` shows the state X, and then no threads and no session. The guard took only a zombie for ended, and knew its own helpers by their session.

**Fix.** Both of those count as ended. The first try looked only at the threads, and the test still failed.

**Test.** `TestAProcessThatIsBeingReapedHasEnded`.
