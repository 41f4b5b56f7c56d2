# Serving the book

**The problem.** A member bank has a confined key, and the archive has everybody's records. So it could get a statement only from the house, by hand.

`archive --listen` takes one question on each TLS link, and streams the lines with their proofs. A worker links the format and the checker, and gains no module.

## Who is still allowed

| option | |
|---|---|
| Go by the book's own replay, and refuse while it lags by over a minute | This was the plan. A revoked key would be served for half a minute, and nobody while an old log is being booked. |
| The same, but have the replay catch up for each question | Not built. At the main job's rate a file takes seconds to replay, and every question would wait for one. |
| **Ask the witnesses, as an agent does** | Built. It takes one round trip, and holds at once. |

The price is that nobody is served while no shard has a majority. The house can still read the archive's files.

## How fresh an answer is

An archive saves a file every 30 s. A program that pays and then asks would hear that there is no such job, which is a wrong answer however it is labelled.
So a question about the present first asks the witnesses for their last batches, and waits until the book has those. No clock is involved.

To shorten that wait, a reader touches the archive's lock file, and the keeper then ends its file. That also works from another process, so `export --at` no longer waits for half a minute.
A file is at least 500 ms old, or a busy asker would fill the directory. The other way was to feed the book from memory, which would have let a slow book hold up the log.

An answer that still cannot reach the present ends with an error, and so does one that meets a gap. A job that the book has already needs no wait.

## What a member sees

A line has its own record, the ids that the member may read, and hashes of other entries. The test searches the member's saved files, proofs included, for the other names and values.
A first version compared ids with the key's prefixes while they still had their leading zero, which would have hidden a member's own. Reading the rights' code found that before any test ran.

The agent's pages resume from a batch and a version. A time would not do, since clocks can be set back.

[An hour of the main job](an-hour-of-books.md) has figures for many askers at once, and for the server beside the load.
