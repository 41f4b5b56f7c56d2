package wire_test

import (
	"bytes"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A witness logs what AddGrants gives, so it must be the body's one encoding.
func TestGrantsAreAddedInTheirPlaceWhateverElseABodyHas(t *testing.T) {
	l, _ := sample(t)
	sections := []func(*wire.Body){
		func(b *wire.Body) { b.Frames = l.Batches[2].Body.Frames },
		func(b *wire.Body) { b.Notices = []wire.Notice{l.Notice(0, wire.Silent{})} },
		func(b *wire.Body) { b.Grants = make([]wire.Contested, 2) },
		func(b *wire.Body) { b.Carried = []wire.Carried{{Headers: make([]wire.Header, 1)}} },
		func(b *wire.Body) { b.Room = l.RoomNotices(true) },
	}
	for chosen := range 1 << len(sections) {
		var whole wire.Body
		for i, add := range sections {
			if chosen>>i&1 == 1 {
				add(&whole)
			}
		}
		proposed := whole
		proposed.Grants = nil
		outline := proposed.Outline()
		if !bytes.Equal(whole.AddGrants(codec.Append(nil, &proposed)), codec.Append(nil, &whole)) || outline.HashWith(whole.Grants) != whole.Hash() {
			t.Errorf("sections %05b give another body", chosen)
		}
	}
}
