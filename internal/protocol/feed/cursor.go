package feed

import (
	"fmt"
	"strconv"
	"strings"
)

// Cursor is a place in the feed: a cut, and how far one shard's next batch has been delivered.
// Its text is the cut's alone, or N.CUT after step N of the first shard's next batch, or N-S.CUT for shard S.
// The cut comes last because its end can be checked, so a cursor that is cut short never names another place.
type Cursor struct {
	Cut   CutID
	Step  uint32 // zero if the cursor is the cut itself
	Shard uint16
}

// IsZero reports whether there is no cursor.
func (c Cursor) IsZero() bool { return c.Cut.IsZero() }

func (c Cursor) String() string { return Inside(c.Cut.String(), c.Shard, c.Step) }

// Inside returns a cursor's text, given its cut's.
func Inside(cut string, shard uint16, step uint32) string {
	switch {
	case step == 0:
		return cut
	case shard == 0:
		return strconv.Itoa(int(step)) + "." + cut
	}
	return strconv.Itoa(int(step)) + "-" + strconv.Itoa(int(shard)) + "." + cut
}

// UnmarshalText takes only what String gives.
func (c *Cursor) UnmarshalText(text []byte) error {
	place, cut, inside := strings.Cut(string(text), ".")
	if !inside {
		place, cut = "", place
	}
	first, second, _ := strings.Cut(place, "-")
	step, _ := strconv.ParseUint(first, 10, 32)
	shard, _ := strconv.ParseUint(second, 10, 16)
	read := Cursor{Step: uint32(step), Shard: uint16(shard)}
	if read.Cut.UnmarshalText([]byte(cut)) != nil || read.String() != string(text) || int(shard) >= len(read.Cut.Shards) {
		return fmt.Errorf("%.200q is not a cut or a cursor; copy one whole from `lockledger changes`, `export` or `history`, such as 1204-9f3c2a71d0b4e655", text)
	}
	*c = read
	return nil
}
