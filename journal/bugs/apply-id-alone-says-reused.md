# `Apply` with only an id said "not done" of a paid job

Found by an independent test of the Go client.

**How it showed.** `Apply(ctx, Once(id))` gave `ErrIDReused` for a job that was saved, and for one that was refused.

**Cause.** An id remembers a digest of its job's changes, and a call with no records is meant to fit any. The client digested an empty list of changes, which is not the same as none.

**Fix.** It gives none. On an unused id the call still spends it, as a `Commit` of the id alone does, since that is how a job is called off.

**Test.** `TestAnApplyOfAnIDAloneAsksAboutIt`, which failed before.

**Cost.** None.
