package main

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// now is in nanoseconds of CLOCK_MONOTONIC, which all processes of a machine share. So are all times in a record.
func now() int64 {
	var t unix.Timespec
	insist(unix.ClockGettime(unix.CLOCK_MONOTONIC, &t))
	return t.Nano()
}

const (
	ms   = int64(1e6)
	sec  = int64(1e9)
	inf  = int64(1) << 62
	none = "<nil>" // a record without a value
)

// unwritten is the least version of a record with no known write. The rules count such a version as 0.
const unwritten = uint64(1) << 62

// Key is one record of a call.
type Key struct {
	Name      string
	Exclusive bool    `json:",omitempty"`
	Act       string  `json:",omitempty"` // add, put, del
	Amount    int64   `json:",omitempty"`
	Floor     *int64  `json:",omitempty"`
	IfExists  bool    `json:",omitempty"`
	IfVer     *uint64 `json:",omitempty"`
	Sent      string  `json:",omitempty"` // the value sent
	Seen      bool    `json:",omitempty"` // Ver and Val are the answer: as granted, or as a successful Apply left them
	Ver       uint64  `json:",omitempty"`
	Shown     *uint64 `json:",omitempty"` // Ver as the client gave it
	Pin       uint64  `json:",omitempty"` // the unwritten version that was sent for an IfVer of 0
	Val       string  `json:",omitempty"`
	Next      uint64  `json:",omitempty"` // the version that a write under this grant gives
	Old       string  `json:",omitempty"` // in the feed, the value before Val
	Token     uint64  `json:",omitempty"`
	HasToken  bool    `json:",omitempty"`
	raw       []byte
	vague     bool // it had version 0, and more than one forgotten deletion fits
}

// Op is one call, or one grant with its end. It is written before each step; the last line of an ID counts.
type Op struct {
	ID          string
	Client      string   // the ID of its open, or of its stream
	Kind        string   // acquire try get read apply calloff update run(of Update) list open close evidence, and those of a stream
	Lease       int64    `json:",omitempty"`
	MaxHold     int64    `json:",omitempty"`
	Call        int64    `json:",omitempty"`
	Got         int64    `json:",omitempty"` // the call has returned
	End         int64    `json:",omitempty"` // Commit or Release is called
	Ended       int64    `json:",omitempty"` // and has returned
	Deadline    int64    `json:",omitempty"` // when the context ends
	EndDeadline int64    `json:",omitempty"`
	Valid       int64    `json:",omitempty"` // Lost was still open after this
	Until       int64    `json:",omitempty"` // what Remaining promised
	LostAt      int64    `json:",omitempty"`
	How         string   `json:",omitempty"` // commit, release, markfailed, fail, panic or refused; of an open, its way in
	Err         string   `json:",omitempty"` // see class; "saved" is an Apply's success with values but no versions
	EndErr      string   `json:",omitempty"`
	Msg         string   `json:",omitempty"`
	Once        string   `json:",omitempty"`
	Date        int64    `json:",omitempty"` // of a dated id
	Nth         int      `json:",omitempty"` // of an Update's runs, or a stream's commits
	Ending      string   `json:",omitempty"` // of a job, as the archive tells it
	Cursor      string   `json:",omitempty"`
	Variant     string   `json:",omitempty"` // which of the jobs that share an id; of an open, its profile
	Marker      string   `json:",omitempty"` // a record that only this call (or job) writes
	Parent      string   `json:",omitempty"`
	Prefix      string   `json:",omitempty"`
	Names       []string `json:",omitempty"`
	Keys        []Key    `json:",omitempty"`
	Proof       int      `json:",omitempty"` // its size
	Early       bool     `json:",omitempty"` // an Update whose first run may be on the leader's word
	Wrapped     bool     `json:",omitempty"` // a call of a package that tries again by itself
	Partial     bool     `json:",omitempty"` // a line of a statement that may lack its id

	out    int // outcome, by the checker
	node   int32
	shards []int
}

// show is a value as the record has it. A long one keeps its writer's name, its size and a checksum.
func show(v []byte) string {
	switch {
	case v == nil:
		return none
	case len(v) == 0:
		return "<empty>"
	case len(v) > 40:
		head, _, _ := bytes.Cut(v[:40], []byte("|"))
		return fmt.Sprintf("%s|%d|%08x", head, len(v), crc32.ChecksumIEEE(v))
	}
	return string(v)
}

// shardOf follows docs/shards.md.
func shardOf(name string, shards int) int {
	if _, rest, ok := strings.Cut(name, "{"); ok {
		if tag, _, ok := strings.Cut(rest, "}"); ok && tag != "" {
			name = tag
		}
	}
	sum := sha256.Sum256([]byte(name))
	return int(binary.BigEndian.Uint64(sum[:]) % uint64(shards))
}

// foreign reports whether a record belongs to `lockledger drill faults --profile`, which may load the cluster beside the recorder.
func foreign(name string) bool { return strings.HasPrefix(name, "drill/") }

// oneOf reports whether a word is among those of a list with spaces between.
func oneOf(word, list string) bool {
	for w := range strings.FieldsSeq(list) {
		if w == word {
			return true
		}
	}
	return false
}

var out *os.File

// recordTo makes a file this process's record.
func recordTo(path string) {
	out = must(os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	must(out.WriteString("\n")) // a kill may have cut the last line short
}

// emit is one write(2), so a kill loses nothing that was written before a request was sent.
func emit(o *Op) {
	must(out.Write(append(must(json.Marshal(o)), '\n')))
}

// readOps returns the calls of all processes, in the order in which they were made.
func readOps(dir string) []*Op {
	files := must(filepath.Glob(dir + "/*.rec"))
	each := make([][]*Op, len(files))
	var reading sync.WaitGroup
	for i, path := range files {
		reading.Go(func() {
			last := map[string]*Op{}
			for line := range bytes.Lines(must(os.ReadFile(path))) {
				if o := new(Op); json.Unmarshal(line, o) == nil {
					last[o.ID] = o
				}
			}
			each[i] = slices.Collect(maps.Values(last))
		})
	}
	reading.Wait()
	all := slices.Concat(each...)
	slices.SortFunc(all, func(a, b *Op) int { return cmp.Compare(a.Call, b.Call) })
	return all
}
