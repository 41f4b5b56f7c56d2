// Package explore visits every state of a small model, and has the helpers with which tests check one.
package explore

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
)

// A Rule is a safeguard that a model can leave out.
type Rule string

// A Promise is what the rules must ensure.
type Promise string

// Progress is broken by a state from which owed steps lead to no state that is done.
const Progress Promise = "the work can always be finished"

// A Model offers the steps that a state allows. Its first state is the zero value of S.
type Model[S comparable] func(m *Mover[S])

// A Mover takes the steps of one state.
type Mover[S comparable] struct {
	Now S

	without Rule
	next    S
	broken  Promise
	done    bool
	reached map[string]bool
	visit   func(owed bool)
	text    *string // is set only while a counterexample is put into words
}

// Keeps reports whether a safeguard is in force.
func (m *Mover[S]) Keeps(r Rule) bool { return r != m.without }

// May offers a step that need never happen, such as a fault or a lie.
func (m *Mover[S]) May(change func(*S), format string, args ...any) {
	m.step(false, change, format, args)
}

// Must offers a step on which Progress may count.
func (m *Mover[S]) Must(change func(*S), format string, args ...any) {
	m.step(true, change, format, args)
}

func (m *Mover[S]) step(owed bool, change func(*S), format string, args []any) {
	m.next, m.broken = m.Now, ""
	change(&m.next)
	if m.text != nil {
		*m.text = fmt.Sprintf(format, args...)
	}
	if m.broken != "" || m.next != m.Now {
		m.visit(owed)
	}
}

// Require is called within a step, which breaks the promise unless ok.
func (m *Mover[S]) Require(p Promise, ok bool) {
	if !ok {
		m.broken = cmp.Or(m.broken, p)
	}
}

// Reach notes that something has happened, so that a test can tell that the promises do not hold for nothing.
func (m *Mover[S]) Reach(event string, happened bool) {
	if happened {
		m.reached[event] = true
	}
}

// Done says that the present state has no work left. A model that never calls it is not checked for Progress.
func (m *Mover[S]) Done(done bool) { m.done = done; m.reached[string(Progress)] = true }

// Result is the end of a search. Trace is a shortest way to break the promise, if one is broken.
type Result struct {
	States  int
	Broken  Promise
	Trace   []string
	Reached map[string]bool
}

type edge struct{ to, from int32 }

// search tells states apart by 64-bit fingerprints, and keeps whole only those of two levels.
type search[S comparable] struct {
	model  Model[S]
	mover  Mover[S]
	seed   maphash.Seed
	index  map[uint64]int32
	parent []int32
	done   []bool
	owed   []edge
}

// Search goes breadth first. If want is set, it passes over the steps that break another promise.
func Search[S comparable](model Model[S], without Rule, want Promise) Result {
	var first S
	s := &search[S]{model: model, seed: maphash.MakeSeed(), parent: []int32{0}}
	s.index = map[uint64]int32{maphash.Comparable(s.seed, first): 0}
	m := &s.mover
	m.without, m.reached = without, map[string]bool{}

	var later []S
	var broken Promise
	m.visit = func(owed bool) {
		if m.broken == "" {
			if s.add(owed) {
				later = append(later, m.next)
			}
		} else if broken == "" && (want == "" || want == m.broken) {
			broken = m.broken
		}
	}
	for level := []S{first}; len(level) > 0; level, later = later, nil {
		for _, m.Now = range level {
			if model(m); broken != "" {
				return s.result(broken, len(s.done))
			}
			s.done = append(s.done, m.done)
		}
	}
	if m.reached[string(Progress)] {
		if at := s.stuck(); at >= 0 {
			return s.result(Progress, at)
		}
	}
	return Result{States: len(s.parent), Reached: m.reached}
}

// add records the step that the mover has just taken, and reports whether its state is new.
func (s *search[S]) add(owed bool) bool {
	from, mark := int32(len(s.done)), maphash.Comparable(s.seed, s.mover.next)
	to, seen := s.index[mark]
	if !seen {
		to = int32(len(s.parent))
		s.index[mark], s.parent = to, append(s.parent, from)
	}
	if owed {
		s.owed = append(s.owed, edge{to, from})
	}
	return !seen
}

// stuck returns the first state from which owed steps reach none that is done, or -1.
func (s *search[S]) stuck() int {
	byTarget := func(a, b edge) int { return cmp.Compare(a.to, b.to) }
	slices.SortFunc(s.owed, byTarget)
	var todo []int32
	for i, done := range s.done {
		if done {
			todo = append(todo, int32(i))
		}
	}
	for ; len(todo) > 0; todo = todo[1:] {
		k, _ := slices.BinarySearchFunc(s.owed, edge{to: todo[0]}, byTarget)
		for ; k < len(s.owed) && s.owed[k].to == todo[0]; k++ {
			if from := s.owed[k].from; !s.done[from] {
				s.done[from], todo = true, append(todo, from)
			}
		}
	}
	return slices.Index(s.done, false)
}

// result takes the steps to a state again, this time in words, and then the one that breaks the promise.
func (s *search[S]) result(broken Promise, at int) Result {
	var path []int32
	for i := int32(at); i > 0; i = s.parent[i] {
		path = append(path, i)
	}
	res, m := Result{States: len(s.parent), Broken: broken}, &s.mover
	var state S
	m.text = new(string)
	take := func(fits func() bool) {
		found := false
		m.Now, m.visit = state, func(bool) {
			if !found && fits() {
				found, state, res.Trace = true, m.next, append(res.Trace, *m.text)
			}
		}
		s.model(m)
	}
	for _, i := range slices.Backward(path) {
		take(func() bool { return m.broken == "" && s.index[maphash.Comparable(s.seed, m.next)] == i })
	}
	take(func() bool { return m.broken == broken })
	return res
}
