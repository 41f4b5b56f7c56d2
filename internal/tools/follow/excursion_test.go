package follow_test

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

type rooted struct {
	*followtest.Source
	base uint64
}

func (r rooted) Base() uint64 { return r.base }

// stages is a log in which all clocks are off by so many seconds in turn, for 4 s each.
type stages struct {
	*timeline
	backups []uint64    // a batch early in each stage
	moments []time.Time // a true time later in it
	counts  []int       // by then
	// The archive begins after the batch base, and cannot be read before the backup if it is damaged.
	base    uint64
	damaged bool
}

func newStages(t *testing.T, settings bool, offs ...int) *stages {
	s := &stages{timeline: newTimeline(t)}
	s.settings = settings
	for _, off := range offs {
		s.shift(time.Duration(off) * time.Second)
		s.run(500 * time.Millisecond)
		s.backups = append(s.backups, s.Ledger.Tip().Index)
		moment, x := s.run(1500 * time.Millisecond)
		s.moments, s.counts = append(s.moments, moment), append(s.counts, x)
		s.run(2 * time.Second)
	}
	return s
}

// from restores the backup of a stage.
func (s *stages) from(t *testing.T, stage int, moment time.Time) (int, error) {
	backup := ledger.New(s.File, 0)
	r := follow.NewReplay(t.Context(), s.File, 0, backup, new(s.stretches))
	defer r.Close()
	if err := r.To(s.backups[stage]); err != nil {
		t.Fatal(err)
	}
	cut, err := follow.CutAt(t.Context(), s.File, []*ledger.Ledger{backup}, nil, func(_ uint16, after uint64) (follow.Source, error) {
		if s.damaged && after < s.backups[stage] {
			return nil, errors.New("damaged")
		}
		first := slices.IndexFunc(s.stretches, func(s *follow.Stretch) bool { return s.Settlement.Position.Index > after })
		return rooted{new(s.stretches[first:]), s.base}, nil
	}, moment)
	if err != nil {
		return 0, err
	}
	record, _ := cut.Ledgers[0].Record([]byte("x"))
	return strconv.Atoi(string(record.Value))
}

func TestAWhileOfWrongClocksIsFoundFromAnyBackupAndBeforeAnyStep(t *testing.T) {
	type offs = []int
	for name, c := range map[string]struct {
		offs           offs
		backup, moment int // stages
		refused        bool
	}{
		"behind at the backup":                 {offs{0, -3, -3, 0}, 1, 1, true},
		"ahead at the backup":                  {offs{0, 5, 5, 5, 0}, 1, 2, true},
		"put right in two steps":               {offs{0, -10, -10, -10, -10, -5, 0}, 1, 1, true},
		"behind again at the end":              {offs{0, -3, -3, 0, -3}, 0, 1, true},
		"behind twice, and again at the end":   {offs{0, -3, 0, 0, -3, -3, 0, -3}, 0, 4, true},
		"behind at the backup, and at the end": {offs{0, -3, -3, 0, -3}, 1, 1, true},
		"right after the while of the backup":  {offs{0, -3, 0}, 1, 2, false},
		"right between two whiles behind":      {offs{0, -3, 0, 0, 0, -3, 0}, 2, 3, false},
		"right between two whiles ahead":       {offs{0, 3, 3, 0, 0, 0, 3, 0}, 1, 4, false},
		"right before a lone step":             {offs{0, 0, 0, 5}, 1, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStages(t, true, c.offs...)
			got, err := s.from(t, c.backup, s.moments[c.moment])
			if c.refused && (err == nil || !strings.Contains(err.Error(), "by wrong clocks or by right ones")) || !c.refused && (err != nil || got != s.counts[c.moment]) {
				t.Errorf("the cut has %d writes, and the moment had %d (%v)", got, s.counts[c.moment], err)
			}
		})
	}
}

func TestAnExactTimeIsTakenInTheWhileOfTheBackup(t *testing.T) {
	s := newStages(t, true, 0, -3, -3, 0)
	want := s.counts[2] - 10
	if got, err := s.from(t, 2, s.dateOf(t, want+1)); err != nil || got != want {
		t.Errorf("the cut has %d writes, not %d (%v)", got, want, err)
	}
}

func TestACutNeedsNoLogFromBeforeTheBackup(t *testing.T) {
	s := newStages(t, true, 0, 0, 5)
	s.damaged = true
	if got, err := s.from(t, 1, s.moments[1]); err != nil || got != s.counts[1] {
		t.Errorf("the cut has %d writes, not %d (%v)", got, s.counts[1], err)
	}
}

func TestAWhileOfWrongClocksThatTheLogAfterTheBackupDoesNotShow(t *testing.T) {
	late := func(s *stages, backup int, moment time.Time) bool {
		got, err := s.from(t, backup, moment)
		return err == nil && got > s.counts[1]
	}
	rotated, first, over := newStages(t, true, 0, -3, -3, 0), newStages(t, false, 0, -3, -3, 0), newStages(t, true, 0, 8, 0, 0)
	rotated.base = rotated.backups[1]
	knownbug.Shows(t, "until-from-backup-inside-a-jump",
		late(rotated, 1, rotated.moments[1]) && late(first, 1, first.moments[1]) && late(over, 2, over.moments[1].Add(8*time.Second)),
		"the cut keeps later writes if the archive lacks the first step, if it has no settings, and if the while ended before the backup")
}

func TestAWhileOfWrongClocksAfterAnOldCorrection(t *testing.T) {
	s := newStages(t, true, -3, 0, 0, -3, -3, 0)
	got, err := s.from(t, 3, s.moments[3])
	knownbug.Shows(t, "until-old-correction-hides-a-jump", err == nil && got > s.counts[3], "the cut keeps later writes")
}

func TestMomentsAroundAStepThatAreRefused(t *testing.T) {
	refused := func(why string, s *stages, moment time.Time) {
		t.Helper()
		if got, err := s.from(t, 0, moment); err == nil || !strings.Contains(err.Error(), "give a moment") {
			t.Errorf("%s gives %d writes (%v)", why, got, err)
		}
	}
	s := newStages(t, true, 0, 5)
	refused("a moment that the clocks skipped", s, s.moments[1])
	s = newStages(t, true, 0, -3, -3, 0)
	refused("an exact time near the end of the while", s, s.dateOf(t, s.counts[2]+30))
	s = newStages(t, false, 0, 8, 8, 0, 0, 0)
	refused("the exact time of two writes", s, s.dateOf(t, s.counts[3]+40))
	s = newStages(t, true, 0, -10, -10, -10, -10, -5)
	refused("a moment before clocks are put half right", s, s.moments[1])
}

func TestTheMomentsThatARefusalNamesDoWhatItSays(t *testing.T) {
	s := newStages(t, true, 0, 0, -3, -3, 0, 0)
	_, err := s.from(t, 0, s.moments[2])
	if err == nil {
		t.Fatal("it is not refused")
	}
	named := regexp.MustCompile(`such as (\S+) to leave out .* or (\S+) to keep`).FindStringSubmatch(err.Error())
	if named == nil {
		t.Fatal(err)
	}
	var got [2]int
	for i := range got {
		moment, err := time.Parse(time.RFC3339Nano, named[1+i])
		if err == nil {
			got[i], err = s.from(t, 0, moment)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if before, after := s.counts[1]+40, s.counts[3]+40; got[0] > before || got[1] < after {
		t.Errorf("they give %v writes, and the while has those from %d to %d", got, before+1, after)
	}
}
