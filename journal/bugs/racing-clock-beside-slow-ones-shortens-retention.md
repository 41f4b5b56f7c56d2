# One racing clock beside slow ones aged the log at its own rate

Found by an independent test of the fix of [skewed-clocks-shorten-retention](skewed-clocks-shorten-retention.md), which had made it worse. No release has it.

**How it showed.** Two of five clocks were 10 s slow, and one ran at four times the rate. With a retention of 60 s, a job was paid again after 32 s.

**Cause.** A certificate of the slow clocks and the racing one added the racing one's steps. Once the reading was a second past the right clocks, they counted as slow too, and nothing took it back.

**Fix.** The clock now keeps the time that a majority has shown apart from what other signers add to it. That addition starts from nothing whenever the majority's time moves on, and the age follows the furthest that their sum has reached.
So no error of a minority adds up, whether it comes from offsets or from rates.

**Test.** The last row of `TestClocksThatDifferDoNotAgeTheLog`, which failed before.

**Cost.** If a slow clock is in every certificate for longer than it is slow, the age then stands still once, for that long. The last release stood still for as long, at the start.
That recurs whenever the clock is needed again. In an independent test with one clock 8 s slow and another witness mostly paused, ids lasted 99 to 113 s in place of 70.

**No rule can help** if every certificate has a slow signer and its others race: nothing in the log then shows the true rate. The safety argument assumes that rates agree.
