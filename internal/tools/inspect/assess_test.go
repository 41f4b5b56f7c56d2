package inspect

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// seats reads one letter for each witness: good, lagging, recovering, emptied,
// full, hung, cut off from its peers, or - for down.
func seats(letters string) []Seat {
	var seats []Seat
	peers := len(letters) - 1 - strings.Count(letters, "-") - strings.Count(letters, "c")
	for n, letter := range letters {
		s := witness.Status{
			Standing: "good", Epoch: 7, Leader: "coordinator-0", Batch: 9000, Peers: peers, Awake: time.Hour,
			Coordinators: map[string]uint64{"coordinator-0": 9000},
		}
		for other, its := range letters {
			if other != n && its != '-' && its != 'c' {
				s.Hears = append(s.Hears, cluster.NodeName(cluster.Witness, other))
			}
		}
		switch letter {
		case 'l':
			s.Batch, s.Behind = 10, 8990
		case 'h':
			s.Writing = 2 * time.Second
		case 'r', 'e':
			s.Standing, s.Emptied = "recovering", letter == 'e'
		case 'f':
			s.Disk = &witness.Disk{Free: 4096}
		case 'c':
			s.Peers, s.Hears = 0, nil
		case '-':
			s = witness.Status{Standing: Unreachable}
		}
		seats = append(seats, Seat{Name: cluster.NodeName(cluster.Witness, n), Status: s})
	}
	return seats
}

func TestAssess(t *testing.T) {
	file := cluster.Generate(1, 5, 2, 1).File
	for _, c := range []struct{ seats, safe, problem string }{
		{"ggggg", "yyyyy", ""},
		{"gggg-", "yyyyy", ""},
		{"ggg--", "nnnyy", ""},
		{"gggl-", "nnnyy", ""},
		{"gggre", "nnnyy", ""},
		{"gggcc", "nnnyy", ""},
		{"gggf-", "nnnyy", ""},
		{"gggh-", "nnnyy", ""},
		{"gghhh", "nnnnn", "disk hang on witness-2, witness-3, witness-4"},
		{"gf---", "nnnnn", "Free some disk space on witness-1"},
		{"gg---", "nnnnn", "only 2 of 5 witnesses answer"},
		{"-----", "nnnnn", "no witness answers"},
		{"ggrr-", "nnnnn", "2 witnesses are in good standing"},
		{"rrrrr", "nnnnn", "comparing their logs"},
		{"ggeee", "nnnnn", "3 of 5 witnesses have emptied disks"},
		{"ggccc", "nnnnn", "too few hear each other"},
	} {
		got := combine(file, []Shard{assess(file, 0, seats(c.seats))})
		safe := ""
		for _, w := range got.Witnesses {
			safe += map[bool]string{true: "y", false: "n"}[w.SafeToStop]
		}
		if problem := got.Shards[0].Problem; safe != c.safe || got.Serving != (c.problem == "") || !strings.Contains(problem, c.problem) {
			t.Errorf("%s: serving %v, safe to stop %s, problem %q; want %s, %q", c.seats, got.Serving, safe, problem, c.safe, c.problem)
		}
	}
}

func TestOneStrayPromiseLeavesTheShardServing(t *testing.T) {
	all := seats("cgg")
	all[0].Epoch, all[0].Leader = 8, ""
	if s := assess(cluster.Generate(1, 3, 1, 1).File, 0, all); !s.Serving || s.Epoch != 7 {
		t.Errorf("got %+v", s)
	}
}

// On a lossy network some answers come a second after the others.
func TestLateAnswersShowNoLag(t *testing.T) {
	file, all := cluster.Generate(1, 5, 2, 1).File, seats("ggggg")
	for n := range all {
		all[n].Coordinators["coordinator-1"] = 8998
	}
	all[4].Batch, all[4].Coordinators = 9900, map[string]uint64{"coordinator-0": 9900}
	if s := assess(file, 0, all); s.Good != 5 || s.Slow != "" || s.Coordinators[1].Lag != 2 {
		t.Errorf("got %+v", s)
	}
	if s := assess(file, 0, seats("ggl--")); !s.Serving || !strings.HasSuffix(s.Slow, ": witness-2") {
		t.Errorf("with a quorum that lags, got %+v", s)
	}
}

func TestLocksAreReadFromTheForemostOfAGoodQuorum(t *testing.T) {
	file := cluster.Generate(1, 5, 1, 1).File
	for _, letters := range []string{"e----", "g----", "ggrrr"} {
		s := assess(file, 0, seats(letters))
		if n, err := s.informant(); err == nil {
			t.Errorf("%s: witness %d is believed", letters, n)
		}
	}
	all := seats("rcglg")
	all[0].Batch, all[1].Batch = 9500, 9400 // batches that a new-view batch left out
	all[2].BatchEpoch, all[3].BatchEpoch = 7, 7
	s := assess(file, 0, all)
	if n, err := s.informant(); n != 2 || err != nil {
		t.Errorf("got witness %d, %v", n, err)
	}
}

func TestNoCoordinator(t *testing.T) {
	all := seats("ggg")
	for n := range all {
		all[n].Coordinators, all[n].Complaint = nil, "its link is down"
	}
	if s := assess(cluster.Generate(1, 3, 1, 1).File, 0, all); s.Serving || s.Leader != "" || !strings.Contains(s.Problem, "no coordinator") {
		t.Errorf("got %+v", s)
	}
}

func TestWitnessIsNeededIfAnyShardNeedsIt(t *testing.T) {
	file := cluster.Generate(1, 3, 1, 2).File
	got := combine(file, []Shard{assess(file, 0, seats("ggg")), assess(file, 1, seats("ggr"))}).Witnesses
	if got[0].SafeToStop || !got[2].SafeToStop || got[2].Standing != "recovering" {
		t.Errorf("got %+v", got)
	}
}

func TestWitnessThatLagsIsNotShownAsGood(t *testing.T) {
	file := cluster.Generate(1, 3, 1, 3).File
	got := combine(file, []Shard{assess(file, 0, seats("ggr")), assess(file, 1, seats("gll")), assess(file, 2, seats("ggg"))})
	if w := got.Witnesses; w[0].Standing != "good" || w[1].Standing != CatchingUp || w[2].Standing != "recovering" || got.Shards[1].Good != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestAdviceFitsTheMistake(t *testing.T) {
	file := cluster.Generate(1, 3, 1, 1).File
	neverRan := func(s *Seat) { s.Epoch, s.Batch, s.Leader = 0, 0, "" }
	for _, c := range []struct {
		seats  string
		change func(*Seat)
		want   string
	}{
		{"eee", neverRan, "lockledger init --dir"},
		{"rr-", neverRan, "a new cluster opens once all 3 witnesses are up. Start or reconnect witness-2"},
		{"ggg", func(s *Seat) { s.Leader = "added" }, "added leads, and this profile's cluster.json does not list it"},
		{"---", func(s *Seat) { s.foreign = true }, "another cluster"},
	} {
		all := seats(c.seats)
		for n := range all {
			c.change(&all[n])
		}
		if got := assess(file, 0, all).Problem; !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", c.seats, got, c.want)
		}
	}
}

func TestAToleranceThatIsTooLowOrOldIsPointedOut(t *testing.T) {
	file, all := cluster.Generate(1, 3, 1, 1).File, seats("ggg")
	advice := func() string { return strings.Join(combine(file, []Shard{assess(file, 0, all)}).Advice, "\n") }
	if all[1].Held = 0.1; advice() != "" {
		t.Errorf("all is well, and it says %q", advice())
	}
	if all[1].Held = 0.6; !strings.Contains(advice(), "witness-1 offered") || !strings.Contains(advice(), "3ms is too low") {
		t.Errorf("rounds are slowed, and it says %q", advice())
	}
	if all[1].Held, file.Tolerance = 0, 50*time.Millisecond; !strings.Contains(advice(), "lockledger tolerance") {
		t.Errorf("the tolerance is format 1's, and it says %q", advice())
	}
}

func TestACoordinatorMayLeadOnlyIfAQuorumHearsItAndItIsNotRevoked(t *testing.T) {
	file := cluster.Generate(1, 5, 2, 1).File
	all := seats("ggggg")
	for n, want := range []string{Unreachable, Unreachable, "standby"} {
		all[n].Coordinators["coordinator-1"] = 9000
		if got := assess(file, 0, all).Coordinators[1].State; got != want {
			t.Errorf("heard by %d of 5, it is %s", n+1, got)
		}
	}
	all[0].Revoked = []string{"coordinator-0"}
	if got := assess(file, 0, all).Coordinators[0].State; got != "revoked" {
		t.Errorf("a revoked leader is %s", got)
	}
}

func TestAWitnessIsSafeToStopOnlyIfTheRestKeepUpAndHearEachOther(t *testing.T) {
	for name, c := range map[string]struct {
		witnesses int
		cuts      [][2]int
		late      []int
		safe      string
	}{
		"all is well":         {witnesses: 3, safe: "yyy"},
		"one link is down":    {witnesses: 3, cuts: [][2]int{{1, 2}}, safe: "nyy"},
		"one is late":         {witnesses: 3, late: []int{1}, safe: "nyn"},
		"one of five is late": {witnesses: 5, late: []int{1}, safe: "yyyyy"},
		"two pairs and a hub": {witnesses: 5, cuts: [][2]int{{1, 3}, {1, 4}, {2, 3}, {2, 4}}, safe: "nyyyy"},
		"a chain and a hub":   {witnesses: 5, cuts: [][2]int{{1, 3}, {1, 4}, {2, 4}}, safe: "nyyyy"},
	} {
		file, all := cluster.Generate(1, c.witnesses, 2, 1).File, seats(strings.Repeat("g", c.witnesses))
		for n := range all {
			w := &all[n]
			w.Hears = nil
			for other := range all {
				if other != n && !slices.Contains(c.cuts, [2]int{min(n, other), max(n, other)}) {
					w.Hears = append(w.Hears, all[other].Name)
				}
			}
			w.Peers = len(w.Hears)
			if slices.Contains(c.late, n) {
				w.Late = time.Second
			}
		}
		got, safe := combine(file, []Shard{assess(file, 0, all)}), ""
		for _, w := range got.Witnesses {
			safe += map[bool]string{true: "y", false: "n"}[w.SafeToStop]
		}
		if noted := strings.Contains(strings.Join(got.Advice, ""), "does not hear"); safe != c.safe || noted != (c.cuts != nil) {
			t.Errorf("%s: safe to stop %s, want %s; notes %q", name, safe, c.safe, got.Advice)
		}
	}
}

func TestNoWitnessIsSafeToStopWhileACrowdDialsAnother(t *testing.T) {
	for name, c := range map[string]struct {
		shards, sessions int
		awake            time.Duration // of witness-1, or how long it has been away if negative
		safe             string
	}{
		"a crowd":               {1, 7500, time.Second, "nynnn"},
		"over many shards":      {8, 100, 14 * time.Second, "nynnn"},
		"that has had its time": {1, 7500, 15 * time.Second, "yyyyy"},
		"few clients":           {1, 100, time.Second, "yyyyy"},
		"it has just stopped":   {1, 7500, -time.Second, "nynnn"},
		"it has long been down": {1, 7500, -time.Minute, "yyyyy"},
	} {
		file := cluster.Generate(1, 5, 2, c.shards).File
		var shards []Shard
		for number := range c.shards {
			all := seats("ggggg")
			for n := range all {
				all[n].Sessions = c.sessions
			}
			if all[1].Awake = c.awake; c.awake < 0 {
				all = seats("g-ggg")
				all[0].Sessions, all[3].Heard = c.sessions, map[string]time.Duration{"witness-1": -c.awake}
			}
			shards = append(shards, assess(file, number, all))
		}
		got, safe := combine(file, shards), ""
		for _, w := range got.Witnesses {
			safe += map[bool]string{true: "y", false: "n"}[w.SafeToStop]
		}
		if noted := strings.Contains(strings.Join(got.Advice, ""), "witness-1 has just stopped or started"); safe != c.safe || noted != (c.safe != "yyyyy") {
			t.Errorf("%s: safe to stop %s, want %s; notes %q", name, safe, c.safe, got.Advice)
		}
	}
}

func TestAWitnessThatDoesNotHearTheLeaderIsNoSpare(t *testing.T) {
	file := cluster.Generate(1, 3, 2, 1).File
	for _, heard := range []map[string]uint64{{}, {"coordinator-1": 9000}} {
		all := seats("ggg")
		all[0].Coordinators = heard
		got := combine(file, []Shard{assess(file, 0, all)})
		if w := got.Witnesses; !w[0].SafeToStop || w[1].SafeToStop || w[2].SafeToStop {
			t.Errorf("witness-0 hears %v: %+v", heard, w)
		}
		if len(got.Advice) != 1 || !strings.Contains(got.Advice[0], "witness-0 does not hear coordinator-0") {
			t.Errorf("witness-0 hears %v: notes %q", heard, got.Advice)
		}
	}
}

func TestWitnessesOfAnotherReleaseAreTheProblemOnlyIfTheShardNeedsThem(t *testing.T) {
	for letters, want := range map[string]string{"-gg": "", "--g": "the releases differ", "---": "the releases differ"} {
		all := seats(letters)
		all[0].Error, all[0].otherRelease = "the releases differ", true
		if got := assess(cluster.Generate(1, 3, 2, 1).File, 0, all).Problem; got != want {
			t.Errorf("%s: %q", letters, got)
		}
	}
}
