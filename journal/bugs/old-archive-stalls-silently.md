# An archive of the last release stalled without a word

Found by an independent test of the operator's tools.

**How it showed.** The nodes moved to rules 2 while an older `archive` ran. It should have failed. It ran on, logged nothing, copied nothing more, and exited 0 when it was stopped.

**Cause.** It cannot parse a body under rules 2, takes that for one witness's fault, and asks the next for ever. Only a replay checks the rules number, and an archive replays nothing.

**Fix.** The released program does stop at a witness's refusal. So a client's request for log names the rules that it reads, and a witness gives it the log up to those, and then refuses. That serves later rules too.
The number is in the upper half of `Larger`, which released witnesses ignore from a client. They would hang up on a longer message.

**What failed.** At first each caller had to name its rules, and one that did not was refused as old. `locks --hottest` needed a second patch, and two reproductions no longer ran. The encoding now names them.
A released witness takes that byte from an upgraded node for the largest reply, which costs only time.

**Test.** `TestAnOlderReaderGetsTheLogUpToItsRulesAndThenARefusal`, which failed before. The released `archive` was run through an upgrade too, and stops with that message.

**Cost.** None for a reader of this release.
