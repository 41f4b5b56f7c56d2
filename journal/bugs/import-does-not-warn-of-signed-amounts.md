# `import` does not warn of amounts as accountants write them

**Found by** an independent test of imports, with files rewritten as spreadsheets save them. `(300)`, `300-` and `$300` loaded in silence, and every later `add` to that account failed.

**Cause.** The note counted only plain numbers that were not whole.

**Fix.** It first takes off signs, brackets and currencies, with the patterns that the check for split cells already had. The values are still stored as they are written, so it costs nothing.

**Test.** A new row of `TestAmountsThatAddWouldRefuseAreNoted`.

The first version searched every value for a sign at its end, so checking 3,000 values of 60 KB took over 30 s of processor time. Values of over 100 bytes are no longer searched.
