# Signal 34 killed `run`

Found by an independent review of what the journal and the manual admitted.

**How it showed.** A job that handles signal 34 sent it to its process group, and `run` died of it. With signal 35 the job finished.

**Cause.** Go [leaves that signal to musl](../run-whole-tree.md). `signal.Notify` and `signal.Ignore` both do nothing for it, so it kept its default action.

**Fix.** `run`'s own processes ignore it by the system call, once the command's process exists, which so keeps what the caller had set.
Giving it Go's own handler would not do: the runtime sees that it has not installed that one, and dies of the signal.

**Test.** `TestRunPassesOnEverySignal`, "signal 34 to the group".

**Cost.** Sent to `run` alone, the signal now does nothing. The help has always listed it among those that are not passed on.
