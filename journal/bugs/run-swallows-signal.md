# `run` swallowed a signal that came with its grant

Found by an independent test of the connectors.

**How it showed.** Of about 1,400 SIGTERMs aimed at the moment of the grant, 7 reached nobody, and the job ran to its end.

**Cause.** While it waits, `run` hears signals through its context, and while the command runs, through a channel. The channel was made some time after the last look at the context.
A signal was also dropped if the note that carried it to the guard could not be written in 10 ms.

**Fix.** The channel is made before the lock is asked for, so the two overlap, and what it holds goes to the command. A signal stays in the note until that has been written.

**Test.** `TestASignalFromBeforeTheStartIsPassedOn`, which fails if `Hold` makes its own channel. The reproduction then lost none of 1,954 signals, where it had lost 11 of 681.

**Cost.** None.
