package feed

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A client gives one witness of each shard a list of names, and the witness keeps their writes until the client asks.

// WatchTopic is that question. Its argument is a Watch, and its answer is Watched.
const WatchTopic = "watch"

// MaxEdits keeps a Watch under a millisecond of a witness's turn.
const MaxEdits = 256

// WatchKind says what a Watch does.
type WatchKind uint8

// The kinds.
const (
	OpenWatch WatchKind = iota // begins an empty list
	EditWatch
	PollWatch // waits a while for writes
)

// Watch is a question about one list.
type Watch struct {
	Kind WatchKind
	List uint64 // drawn by the client
	// Polled counts the answers that the client has had to its polls. One that was lost ends the list.
	Polled      uint64
	Add, Remove [][]byte
}

// Code implements codec.Format.
func (w *Watch) Code(c *codec.Coder) {
	codec.U8(c, &w.Kind)
	codec.U64(c, &w.List)
	codec.U64(c, &w.Polled)
	for _, names := range []*[][]byte{&w.Add, &w.Remove} {
		codec.List(c, names, func(name *[]byte, c *codec.Coder) { wire.CodeName(c, name) })
	}
	c.Require(w.Kind <= PollWatch && len(w.Add)+len(w.Remove) <= MaxEdits, "unknown kind of watch, or too many names")
}

// Watched answers a Watch. A name that has been added has every write after Certified.
type Watched struct {
	// Gone says that the witness has no such list any more, so writes may have been missed.
	Gone bool `json:"gone,omitempty"`
	// Denied has the places in Add of the names that the key may not read.
	Denied []int `json:"denied,omitempty"`
	// Writes have no old values.
	Writes    Writes `json:"writes,omitempty"`
	Certified uint64 `json:"certified"`
	// Lags says that another witness would be more up to date.
	Lags bool `json:"lags,omitempty"`
}
