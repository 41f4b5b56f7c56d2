# A witness that was paused in a replay stayed deaf for as long again

Once in about twelve runs, a witness that had been stopped for 10 s heard none of its peers for 10 s more. We suspected the links, and could not reproduce it.
Then a simulated run hung after all its machines had slept for five minutes. Its trace showed the peers' messages arriving, and the witness acting on none.

A replay that ends before its header has come waits for it for 10 ms, and for as long as the replay took, since the leader's replay takes about as long.
The ledger is busy meanwhile, so most messages are put off. That time was read from the machine's clock, so a pause in the middle counted as a very long replay.

The wait now goes by the witness's own clock, as its other timers do. A pause adds at most 100 ms to that. A fixed cap would also have ended the hang, but would undo every replay that really is longer.
`TestAPauseDuringAReplayDoesNotLengthenTheWaitForItsHeader` fails without the change. No release had the fault.
