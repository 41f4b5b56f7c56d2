# Answers that nobody reads can pass a witness's memory

**Fixed by [one budget](../memory-budget.md#unsent-answers).** A witness answers each question for changes, log or signed chunks, whether or not its last answer has left. A link is dropped once 64 MiB wait for it, or after 4 s without progress, but nothing bounds all links together.
`TestRepliesThatNobodyReadsStayWithinTheMemory` queues 240 MiB on four links of one key, in a shell with a limit of 128 MiB. No real witness has been run out of memory in this way.

Dropping a client that has two such answers waiting would only lower the amount for each link to about 8 MiB. The fix is one budget for a node's unsent answers, with a share for each key, as clients' large messages have on their way in.
