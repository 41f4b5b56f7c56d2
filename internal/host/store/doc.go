// Package store keeps one shard's votes, batches, checkpoints and evidence in a
// directory. It implements [core.Store].
//
// The log decides everything: votes, batches, truncations and the choice of checkpoint
// are records in it, so each takes effect in one step and in one order. It is
// a series of segments, each of which starts by restating the vote and the
// checkpoint, so the oldest can go at any time. Syncing over written blocks is
// much cheaper than growing a file, so a goroutine prepares the next segment
// by filling a new or a dropped one with blanks. A Write never waits for it, and makes the
// current segment longer instead.
//
// # Files
//
//	log-N           a segment of the log, of up to 32 MiB
//	index-N         where the batches are in a segment from before the checkpoint
//	end             how far the log is synced
//	checkpoint-X    the state after one batch, and supplements to it; two are kept, and up to two more while peers read them and there is room
//	evidence-N      one piece of evidence, or the headers that may be halves of forks
//	changes-N       pages of the change feed, up to 1 GiB in all, and only while the feed has a reader
//	members-0       the shard's hand-overs and orders, if it has had any
//	service-0       the witness's statements of service, for claims against the provider
//	machine         the user and host that have the witness's marker
//	clock           the first batch that was saved since the machine's clock was last set
//	scratch-X       a file that waits up to 10 minutes for reuse, so that steady load allocates no blocks
//	damaged-TIME-X  a damaged store that was set aside, until its room is needed
//	format1         the data from before an upgrade
//
// A coordinator stores only checkpoints and hand-overs. Log from before the checkpoint is kept for nodes that lag: 10
// minutes of it, at most 2 GiB, and only while the disk has 64 MiB free. Only the segments that are being written stay open.
// A start reads only the index of such a segment, so damage to it may be found only when it is read.
// Such damage costs that segment and those before it, and nothing else.
//
// A checkpoint that does not fit is refused, and the store goes on.
//
// The marker is a file in /dev/shm/lockledger-UID, so it exists only on Linux and ends with a reboot.
// Losing it is safe, but it must never be restored or copied to another machine.
//
// # Faults
//
// The disk must honour flushes. A failed
// write or sync stops the node. Every start and read checks for bad checksums and missing or unreadable files. A bad
// record of the log is repaired if a slot has a copy of it. If not, it is damage if the file end, a later record or
// a later copy shows that it had been synced, or if its write lies within the blanks, has none left, and may have had a copy. Unless the node can do without that segment,
// the store is then set aside, all but its intact evidence and hand-overs. Otherwise it is the torn end of the log, which is dropped.
// A file of another version is refused and left unchanged.
//
// A Write puts its records at the end of the log and a copy into one of the segment's two slots, and syncs both at once.
// A power cut before that sync has ended leaves a blank in the write or an older copy in the slot, and damage leaves neither.
// So the cut may garble a sector of the write. That counts as damage only if the copy was caught half written too.
// Records that are too large for a slot, among the first of a segment or beyond its blanks are followed by a sync of the file end.
// So no damage to a Write that has returned can pass for a torn end. A sector that the disk loses after
// flushing it is blank again, and hides the loss of the last Write if the copy is bad too.
//
// # Format, version 4
//
// Integers are little-endian and checksums are CRC-32C. Every file starts with a header:
//
//	8  "lockldgr"
//	4  version
//	8  the segment's or piece's number, or the checkpoint's batch index
//	8  salt, drawn anew for each use of the file
//	4  checksum of the above
//
// Records of up to 256 MiB follow without padding:
//
//	8  the file's salt
//	4  checksum of the rest, continued from the low 32 bits of the record's offset
//	   (in a checkpoint, counted from the end of the header)
//	4  length of the body
//	1  kind
//	8  in the log, how much of the segment was synced before this write;
//	   in a page of changes that ends inside its last batch, the last step
//	8  batch index
//	   body
//
// The kinds of record are:
//
//	1  starts a segment, with the log's last index; the body has the previous segment's end, the checkpoint and the vote
//	2  a vote
//	3  a batch
//	4  drops the batches after the index
//	5  names the checkpoint, by its index, salt and size
//	6  the same, and empties the log
//	7  in the file end, which has the last segment's header: how much of that is synced,
//	   and as its index how far that was filled with blanks, or 0. It may also follow a segment's last record
//	8  a checkpoint's chunk, a piece of evidence, the hand-overs and orders, or a page of changes that ends with the batch index.
//	   In an index file, which has its segment's header: the segment's end as the index, and five numbers of 8 bytes for each
//	   run of batches: its two offsets, the bytes of its batches or 0, the first batch and their count
//	9  reserves the segment's slots. The checksum leaves out its body, which is padding up to a multiple of
//	   4 KiB and then two slots of one size: an eighth of the segment, and at most 256 KiB.
//	   It is a bad record unless one slot starts with a whole record of kind 10
//	10 in a slot: one write's records, with every bit inverted. They belong where the synced part of the segment ended
//	11 begins each write after the slots, which ends at the offset in its index.
//	   The checksum leaves out its body, which pads the write to a multiple of 512 bytes
//
// Supplements follow a checkpoint's chunks, each from a multiple of 4 KiB. One is chunks of kind 8, compressed with S2, and a record of
// kind 5, or 6 on a node that keeps no log. That has its batch as the index, and as the body the tag of the supplement before and the bytes
// of log since the checkpoint. Its records all have one random tag, in place of the synced length. A bad one is dropped, with those after it.
//
// A blank is a sector of 512 bytes that repeats the file's salt, inverted, and the sector's offset.
//
// Versions 2 and 3 are still read. They have no blanks and no kind 11, and version 2 has no kinds 9 and 10.
// Only its log may lack the file end, which is still written as version 2.
//
// # Simulation
//
// [Simulate] runs the same code with no goroutine, wall clock or system call.
// Upkeep then happens inside Write, Commit and Install.
//
//	disk := memfs.New(seed)
//	var marker []byte // one per machine; set it to nil to reboot
//	s, err := store.Simulate(
//		store.Machine{Dir: disk.Mount(), Now: now, Rand: rng.Uint64, Marker: &marker},
//		store.Options{SegmentBytes: 8 << 10, RetainBytes: 32 << 10},
//	)
//
// After disk.Kill or disk.Crash, forget s and call Simulate again with a new
// mount. disk.Clone makes an old disk and memfs.New an empty one.
package store
