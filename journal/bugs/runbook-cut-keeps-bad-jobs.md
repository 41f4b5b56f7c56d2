# The manual's steps for a bad job kept 26 of 60 bad payments

An independent test of the manual found this. It says to run `history --key ... --from 1h` and restore to the cut beside the first write. But `history` showed only the newest 100 entries, and said so only below them.

With `--from` it now shows all, unless `--last` is given. Whenever entries are left out, a line above the table says how many. The steps for reversing jobs use `--from` too.

`TestAHistoryFromATimeLeavesOutNothingUnlessAsked` shows the default. The cost is memory and output for every entry of the period.
