package dataset

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/lockledgertest"
)

// The second try is what follows a commit that was saved, and never answered.
func TestARetryUndoesNoDelete(t *testing.T) {
	c := lockledgertest.Client(t)
	for name, revive := range map[string]bool{"plain": false, "revived": true} {
		l, rows, sent := &Loader{Revive: revive}, []*Row{{Name: name, Value: "1"}}, map[string]sending{}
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

// The first try's commit was lost, and the shard has since forgotten other records.
func TestARetryWritesANewRecordWhoseVersionHasMoved(t *testing.T) {
	c := lockledgertest.Client(t)
	for name, age := range map[string]time.Duration{"recent": time.Minute, "may be forgotten": c.Retention()} {
		sent := map[string]sending{name: {job.Unwritten(1 << 20), shell.Now() - age, c.Retention()}}
		if err := new(Loader).load(t.Context(), c, []*Row{{Name: name, Value: "1"}}, sent); (err == nil) != (name == "recent") {
			t.Fatalf("%s: %v", name, err)
		}
		if values, err := c.Get(t.Context(), name); err != nil || (values[0] != nil) != (name == "recent") {
			t.Errorf("%s has %q, %v", name, values, err)
		}
	}
}

func TestReviveUndoesNoDeleteThatFollowsItsFirstWrite(t *testing.T) {
	ctx, c := t.Context(), lockledgertest.Client(t)
	apply := func(steps ...lockledger.Step) {
		if _, err := c.Apply(ctx, steps...); err != nil {
			t.Fatal(err)
		}
	}
	apply(lockledger.Add("before", 1), lockledger.Add("during", 1), lockledger.Add("twice", 1))
	apply(lockledger.Delete("before"), lockledger.Delete("twice"))
	l := NewLoader(new(Table))
	l.Revive = true
	rows := []*Row{{Name: "before", Value: "1"}, {Name: "during", Value: "1"}, {Name: "twice", Value: "1"}, {Name: "new", Value: "1"}}
	if err := l.findDeleted(ctx, c, rows); err != nil {
		t.Fatal(err)
	}
	apply(lockledger.Add("twice", 1), lockledger.Add("new", 1))
	apply(lockledger.Delete("during"), lockledger.Delete("twice"), lockledger.Delete("new"))
	if err := l.load(ctx, c, rows, map[string]sending{}); err != nil {
		t.Fatal(err)
	}
	for _, row := range rows {
		if values, err := c.Get(ctx, row.Name); err != nil || (values[0] != nil) != (row.Name == "before") {
			t.Errorf("%s has %q, %v", row.Name, values, err)
		}
	}
}
