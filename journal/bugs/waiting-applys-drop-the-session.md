# waiting-applys-drop-the-session

**Found** from a lead in an independent test of the clients. 600 `Apply`s behind a holder of two 64 KiB records got their session dropped.

**Cause.** A session's neighbouring waiters counted a value once, since writers come one by one. But jobs all run in one batch, and each is sent its own copy.

**Fix.** Under rules 2 a job shares a value only with the readers right beside it. So the session reaches its 16 MiB while they queue, and the rest wait in the client.

**Test.** `TestWaitingApplysAreRefusedBeforeTheirSessionOverflows`. **Cost.** Only 256 of one client's `Apply`s on a 64 KiB record are in its queue at a time.
