# A line at the agent

A worker believes only proofs, and an agent's refusal has none. So whenever an honest agent refused a write for its share, its stop or its doubt about a key, the outcome was unknown. Eight bugs were of this kind.

| option | why not |
|---|---|
| The worker believes "not sent". | A lying agent could then have a paid job taken for unpaid. |
| The worker weighs calls as the agent does. | A share depends on what other streams have at that moment, and four languages would each need the sums. |
| The agent stops reading the stream. | Renewals, commits and stamps would wait too, so holders would lose the locks that the line waits for. |
| **Requests wait in a line for each stream.** | This was chosen. It serves workers of 0.6.0 too. |

The line keeps the order of arrival, since a batch's jobs must. A request for other records [may pass it](bugs/waiting-writes-stall-a-holders-read.md). Only callers that send a nonce wait for room. The others believe a refusal, and get one as before. All wait while [their key is unconfirmed](bugs/revoked-key-served-by-agent.md). A commit never joins the line, since the line may be waiting for its locks.

A first sketch let a stream's own answers call its next request. That leaves a stream with nothing under way waiting for ever if its key's other streams have the share. A timer for each line would ring a million times a second in an outage with 12,500 workers. So one goroutine serves all lines whenever anything is freed, and then sleeps for as long as that took.

A line takes 32 MiB, and all streams together 256 MiB. Beyond that the agent still refuses, since the next bound would cost a stream its locks.
