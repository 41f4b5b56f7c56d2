# Clients that share a thin link fill it with copies (open)

Found by an independent test of the [fix for large replies](bug-large-replies-collapse-the-client.md). The first release has it too.

**How it shows.** 40 clients behind 8 Mbit/s each read 12,000 bytes at a time, and 38 to 40 lose their locks. The same work through one client loses none.

**Cause, by reading.** A reply that waits behind other clients' bytes does not show as arriving. So the leader sends it again, and so does every witness if it is under 16 KiB. The copies make all later replies overdue.

**No fix was tried,** for lack of time. A client could ask for fewer copies once it has received duplicates.

**Test.** The case `shared-link-collapses-clients`, which is expected to fail.
