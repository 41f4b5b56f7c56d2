# An orderly stop of an agent cost a job its lock

**Found by** an independent test.

**How it showed.** A job of 9 s lost its lock within 5 s of its agent's SIGTERM, though the help showed `--drain=30s`.

**Cause.** That was a placeholder. The default was zero, and only the service file set it.

**Fix.** The default is 30 s.

**Test.** `TestAStoppingAgentTakesTheWritesThatCrossItsNotice` renews after the signal, at an agent with no options.

**Cost.** An agent whose caller keeps renewing takes up to 30 s longer to stop. `--drain 0` does as before.
