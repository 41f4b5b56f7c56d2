package bench

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestPartsMeet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &adder{fake: newFake(0, 0), values: map[string]int64{}, previous: map[string]int64{}}
		meet := func(i int) error {
			b := &Bench{Config: Config{Part: Part{i, 2}, Progress: &strings.Builder{}}, clients: []Client{s}}
			return b.Meet(t.Context(), "run")
		}
		start, waited := time.Now(), make(chan time.Duration)
		for i := range 3 {
			time.AfterFunc(time.Duration(i)*time.Minute, func() {
				if err := meet(i); err != nil {
					t.Error(err)
				}
				waited <- time.Since(start)
			})
		}
		for range 3 {
			if d := <-waited - 2*time.Minute; d < 0 || d > meetEvery {
				t.Errorf("a part started %v after the last one came", d)
			}
		}
		if err := meet(0); err == nil || !strings.Contains(err.Error(), "a new name") {
			t.Errorf("a name served twice: %v", err)
		}
	})
}

func TestNoJobRunsAfterAMissedStart(t *testing.T) {
	missed := errors.New("missed")
	b := must(Open(t.Context(), Config{
		Workload: crowded(burst), Service: newFake(8, 0).service(), Await: func(context.Context, *Bench) error { return missed },
	}))
	defer b.Close()
	if phases, err := b.Drive(t.Context(), []Phase{{Seconds: 3600, GrantsPerS: 1000}}); !errors.Is(err, missed) || phases != nil {
		t.Errorf("got %v, %v", phases, err)
	}
}
