package dataset

import (
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/lockledgertest"
)

// The second try is what follows a commit that was saved, and never answered.
func TestARetryUndoesNoDelete(t *testing.T) {
	c := lockledgertest.Client(t)
	for name, revive := range map[string]bool{"plain": false, "revived": true} {
		l, rows, sent := &Loader{Revive: revive}, []*Row{{Name: name, Value: "1"}}, map[string]uint64{}
		if err := l.load(t.Context(), c, rows, sent); err != nil {
			t.Fatal(err)
		}
		if _, err := c.Apply(t.Context(), lockledger.Delete(name).IfExists()); err != nil {
			t.Fatal(err)
		}
		if err := l.load(t.Context(), c, rows, sent); err != nil {
			t.Fatal(err)
		}
		if values, err := c.Get(t.Context(), name); err != nil || values[0] != nil {
			t.Errorf("%s has %q, %v", name, values, err)
		}
	}
}
