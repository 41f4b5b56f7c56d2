# `import` does not warn of amounts as accountants write them

**Found by** an independent test of imports, with files rewritten as spreadsheets save them. `(300)`, `300-` and `$300` loaded in silence, and every later `add` to that account failed.

**Cause.** The note counted only plain numbers that were not whole.

**Fix.** It first takes off signs, brackets and currencies, with the patterns that the check for split cells already had. The values are still stored as they are written, so it costs nothing.

**Test.** A new row of `TestAmountsThatAddWouldRefuseAreNoted`.
