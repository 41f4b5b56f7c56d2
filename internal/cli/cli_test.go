package cli

import (
	"errors"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/drill"
)

func TestManualListsEveryCommand(t *testing.T) {
	manual, err := os.ReadFile("../../docs/commands.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range commands {
		if !regexp.MustCompile("(?m)^\\|[^|]*`" + c.name + "\\b").Match(manual) {
			t.Errorf("docs/commands.md has no row for %s", c.name)
		}
	}
}

func TestDrillStatus(t *testing.T) {
	missed := []string{"a gap"}
	for _, c := range []struct {
		report drill.Report
		want   error
	}{
		{drill.Report{Held: true}, nil},
		{drill.Report{Held: true, Missed: missed}, exitStatus(3)},
		{drill.Report{}, exitStatus(1)},
		{drill.Report{Missed: missed}, exitStatus(1)},
	} {
		if got := drillStatus(&c.report); !errors.Is(got, c.want) {
			t.Errorf("held %v and missed %q give %v, want %v", c.report.Held, c.report.Missed, got, c.want)
		}
	}
}

func TestAToleranceThatBoundsNothingIsRefused(t *testing.T) {
	for d, fits := range map[time.Duration]bool{0: false, time.Millisecond: true, 999 * time.Millisecond: true, time.Second: false, 5 * time.Minute: false} {
		change := toleranceCommand{Tolerance: d}
		create := initCommand{Owner: "o", Out: "p", Witness: []nodeFlag{{}}, Coordinator: []nodeFlag{{}}, Tolerance: d}
		if a, b := change.Validate(), create.Validate(); (a == nil) != fits || (b == nil) != fits {
			t.Errorf("for %v, tolerance gives %v and init %v", d, a, b)
		}
	}
}
