package feed

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/lockledger/lockledger/internal/base/codec"
)

// Cursor is a place in the feed: a cut, and how far one shard's next batch has been delivered.
// Its text is the cut's alone, or N.CUT after step N of the first shard's next batch, or N-S.CUT for shard S.
// Each of Given comes before that, in hexadecimal and with a dot.
// The cut comes last because its end can be checked, so a cursor that is cut short never names another place.
type Cursor struct {
	Cut   CutID
	Step  uint32 // zero if the cursor is the cut itself
	Shard uint16
	// Given has the pins that are still held and whose writes have been delivered, where the cut does not show those:
	// the home has decided others, or has forgotten them too soon.
	Given []Leg
}

// IsZero reports whether there is no cursor.
func (c Cursor) IsZero() bool { return c.Cut.IsZero() }

func (c Cursor) String() string { return c.Before(c.Cut.String()) }

// Before returns the cursor's text, given its cut's.
func (c Cursor) Before(cut string) string {
	var text []byte
	for _, leg := range c.Given {
		text = fmt.Appendf(text, "%x%x.", leg.ID, leg.Writes)
	}
	if c.Step != 0 {
		if text = strconv.AppendUint(text, uint64(c.Step), 10); c.Shard != 0 {
			text = strconv.AppendUint(append(text, '-'), uint64(c.Shard), 10)
		}
		text = append(text, '.')
	}
	return string(text) + cut
}

// UnmarshalText takes only what String gives.
func (c *Cursor) UnmarshalText(text []byte) error {
	words := strings.Split(string(text), ".")
	var given []Leg
	place, cut := "", words[len(words)-1]
	for _, word := range words[:len(words)-1] {
		var leg Leg
		if encoded, _ := hex.DecodeString(word); codec.Decode(encoded, &leg) == nil {
			given = append(given, leg)
		} else {
			place = word
		}
	}
	first, second, _ := strings.Cut(place, "-")
	step, _ := strconv.ParseUint(first, 10, 32)
	shard, _ := strconv.ParseUint(second, 10, 16)
	read := Cursor{Step: uint32(step), Shard: uint16(shard), Given: given}
	if read.Cut.UnmarshalText([]byte(cut)) != nil || read.String() != string(text) || int(shard) >= len(read.Cut.Shards) {
		return fmt.Errorf("%.200q is not a cut or a cursor; copy one whole from `lockledger changes`, `export` or `history`, such as 1204-9f3c2a71d0b4e655", text)
	}
	*c = read
	return nil
}
