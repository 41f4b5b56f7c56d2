// Package compat has only tests. They open what released versions wrote, which
// lies in testdata, in one fixture for each format. A released fixture is never changed
// or written again: if a test here fails, the program has stopped reading its users' data.
//
// A fixture holds:
//
//	cluster.zip  a stopped local cluster, with keys that are for this test only
//	backup       a backup of that cluster
//	proof        the proof of its last transfer
//	evidence/    one piece of each form, and the cluster file for them
//
// From format 2 on, both its checkpoints and its logs hold Apply, Get, deletions and the outcomes of Once ids.
//
// That of format 1 also has:
//
//	vectors.zip  its test vectors
//	killed.zip   a cluster of two shards that was killed in mid-transfer, and its archive. Beside them is what
//	             the released program made of those: an audit, a history, and a backup taken after a restart.
//	             The reader's key is revoked, a proof convicts coordinator-0, and two findings coordinator-1.
//	queues.zip   the archive of a cluster whose requests had to wait, with its audit and history
//
// rules1.zip is a log of two shards under rules 1, which reaches every rule that rules 2 changes. It has the batches, states from
// between them, the same as an archive, a job's exhibit, and the program that wrote all of those.
//
// rules2 is what 0c0e2aae wrote. It reaches the rules that rules 3 changes.
//
//	ledgers.zip       logs of single shards, with each batch's root and a snapshot from the middle. The released tests of the
//	                  ledger and the simulator played them, and they were chosen by the branches that they reach.
//	ledgers-more.zip  more such logs, for looks back at lapsed ids, and for the limits that only large batches meet
//	clusters.tar.zst  a cluster of two shards that was stopped, the same one killed with a transfer half written, and a restore
//	                  of it to three shards. Beside them are a backup, an archive, proofs and exhibits, and what the released
//	                  program made of each. They have Once ids that are live, lapsed and called off, deleted records, queues,
//	                  an expiry, an eviction, a revocation and a failover.
//	vectors.zip       its test vectors, which have every kind of evidence
//	generator/        the program that wrote all of those
//
// rules3 is what 3ce2d3ab wrote, in files of the same names. Its clusters are one that was stopped, and the same one after a change of members.
// They have ids with each ending, calls through a gateway, certificates that expire, a stall of the provider, its claim and a cursor of the feed.
//
// rules4 is what 7f80ba02 wrote. Its clusters also have the ids of Update and of the commands, a narrowed and a revoked key, a freeze and a restore.
// Its logs, in ledgers.tar.zst and ledgers-more.tar.zst, keep their undone batches and have up to eight snapshots each.
// They fail if the ledger loses any use of a feature of rules 4. journal/fixture-of-rules-4.md says what they miss.
//
// rules5 is what 421be723 wrote, in the same way. Its clusters also have posts, a netting job, a batch, a peek, supplements, the marks of
// runs that failed, were killed or were signalled, and an archive with a book. Beside them are a statement and a job with their proofs.
//
// books5.zip, and its like for later rules, is an archive of two shards with compressed log, a book and the counts of hours of four seconds. It has no saved state.
// Beside it are a statement, a job, a peek and a claim with their proofs, and what the program answered. Before a release, this writes it:
//
//	go test ./internal/lab/compat -run NewBooks -freeze-books
//
// This shows which parts of the ledger the released logs reach:
//
//	go test ./internal/lab/compat -run LedgerLogs -coverpkg ./internal/core/ledger -coverprofile /tmp/cover
//
// Before the first release of a format, this writes its fixture:
//
//	go test ./internal/lab/compat -generate
package compat
