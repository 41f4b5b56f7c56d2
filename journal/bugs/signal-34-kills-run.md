# Signal 34 kills `run` (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A job that handles signal 34 sent it to its process group, and `run` died of it. With signal 35 the job finished.

**Cause.** Go [leaves that signal to musl](../run-whole-tree.md), and cannot catch it. No fix was tried.

**Test.** [signal-34-kills-run](../../test/known/signal-34-kills-run), which is expected to fail.
