# new-view-lets-reads-pass

An independent test with an altered coordinator found it. Reads were answered for 8 s while the log lacked a write.

**Cause.** The new-view batch that filled the log could carry frames, and was never held.

**Fix.** Only an empty one is spared. Honest ones are empty, so it costs nothing.

**Test.** `TestANewViewBatchLetsNoReadPassAWrite`. [excuses.md](../excuses.md) has the shared cause and what is left.
