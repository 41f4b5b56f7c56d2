# A witness that runs twice can sign two histories (a limit)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A witness that is run twice, or resumed from a snapshot of its memory, can sign two histories.

**Why no fix is possible.** Two copies of memory have the same key, nonces and state. With witnesses A, B and C, let one copy of B reach only A, and the other only C. Each pair sees a cluster with one witness down, in which it must serve.
Quorums that overlap in two witnesses would survive it. That is tolerating a liar, which takes 3f+1 witnesses where the design has 2f+1.
