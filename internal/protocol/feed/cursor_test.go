package feed_test

import (
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/feed"
)

const good = "1204-9f3c2a71d0b4e655_0-0000000000000000"

func TestACutHasOneSpelling(t *testing.T) {
	var id feed.CutID
	if err := id.UnmarshalText([]byte(good)); err != nil || id.String() != good || id.Shards[0].Batch != 1204 {
		t.Errorf("got %v (%v)", id, err)
	}
	for _, bad := range []string{"", "1204", good[:20], good + "_", good + "0", "3." + good, "0" + good, "+" + good, strings.ToUpper(good), "99999999999999999999-9f3c2a71d0b4e655"} {
		if id.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q is taken for %v", bad, id)
		}
	}
}

func TestACursorHasOneSpelling(t *testing.T) {
	given := strings.Repeat("a0", 32) + "."
	var c feed.Cursor
	for _, text := range []string{good, "3." + good, "3-1." + good, given + good, given + given + "3-1." + good} {
		if err := c.UnmarshalText([]byte(text)); err != nil || c.String() != text {
			t.Errorf("%q gives %v (%v)", text, c, err)
		}
	}
	for _, start := range []string{".", "0.", "03.", "3-0.", "3-2.", "0-1.", "-1.", "3.4.", "4294967296."} {
		if c.UnmarshalText([]byte(start+good)) == nil {
			t.Errorf("%q is taken for %v", start+good, c)
		}
	}
	for _, end := range []string{".", ".3", "\n"} {
		if c.UnmarshalText([]byte(good+end)) == nil {
			t.Errorf("%q is taken for %v", good+end, c)
		}
	}
}

// A cursor that a narrow column has cut short must not name another place, or its reader would skip or repeat commits.
// One that has lost whole shards is refused by the reader, which knows how many there are.
func TestACursorThatIsCutShortNamesNoOtherPlace(t *testing.T) {
	whole := feed.Cursor{Step: 12, Shard: 1, Given: make([]feed.Leg, 1)}
	if err := whole.Cut.UnmarshalText([]byte(good)); err != nil {
		t.Fatal(err)
	}
	text := whole.String()
	for n := range len(text) {
		var c feed.Cursor
		if c.UnmarshalText([]byte(text[:n])) == nil && len(c.Cut.Shards) == len(whole.Cut.Shards) {
			t.Errorf("%q, the start of %q, is taken", text[:n], text)
		}
	}
}
