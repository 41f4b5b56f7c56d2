package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// The witnesses enforce only the agent's own certificate. This file holds each caller on the network to its own.

const (
	// An expiry is noticed as soon as the witnesses would.
	reviewEvery = 250 * time.Millisecond
	// A key without links is remembered this long, so that a worker can come back in an outage.
	rememberKey = time.Minute
)

var (
	errExpired  = fmt.Errorf("%w: %w", lockledger.ErrDenied, cluster.ErrExpired)
	errRetired  = fmt.Errorf("%w: %w", lockledger.ErrDenied, cluster.ErrRetired)
	errNarrowed = fmt.Errorf("%w: a newer certificate has narrowed this key, and the stream had calls outside its prefixes", lockledger.ErrUnavailable)
	errKeyLinks = fmt.Errorf("%w: this key has its share of the open files", errFull)
)

// key is one certificate that callers have shown.
type key struct {
	cluster.Credential
	place  int // among all that have ever come
	rights atomic.Pointer[cluster.Rights]
	weight atomic.Int64
	known  chan struct{} // closed once a majority of some shard's witnesses has answered for it
	// confirmed is when the last question was sent that such a majority has answered, by shell.Now. It is zero for a key that is denied.
	confirmed atomic.Int64

	// Under the keys' mutex.
	asked   []askedIn // for each shard
	isKnown bool
	denial  error
	news    chan struct{} // see newsOf
	links   map[*link]struct{}
	idle    time.Time
}

// askedIn has, for each witness that a file gives a shard, when the last question was sent that it has answered.
type askedIn struct {
	file *cluster.File
	at   []time.Duration
}

// note returns the latest such time that a majority has reached, or zero.
func (a *askedIn) note(w witness, at time.Duration) (byMajority time.Duration) {
	shard := &w.file.Shards[w.shard]
	if a.file != w.file {
		*a = askedIn{w.file, make([]time.Duration, len(shard.Witnesses))}
	}
	a.at[w.n] = at
	sorted := append(make([]time.Duration, 0, cluster.MaxWitnesses), a.at...)
	slices.Sort(sorted)
	return sorted[len(sorted)-shard.Quorum()]
}

func (k *key) confirmedAt(now time.Duration) bool {
	at := time.Duration(k.confirmed.Load())
	return at != 0 && now-at < access.AnswerLasts
}

// keys are those of the callers on the network.
type keys struct {
	member *cluster.Member
	files  int // that their links may take
	weight atomic.Int64
	seen   core.Sightings

	mu      sync.Mutex
	byCert  map[cluster.Credential]*key
	inOrder []*key
	arrived chan struct{} // closed and replaced when a key is added
	places  int
	links   int
}

// join adds a link to its key. It must leave, unless there is an error.
func (ks *keys) join(l *link, c cluster.Credential) (*key, error) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	k := ks.byCert[c]
	if k == nil {
		ks.places++
		k = &key{Credential: c, place: ks.places, known: make(chan struct{}), asked: make([]askedIn, len(ks.member.File.Shards)), links: map[*link]struct{}{}, idle: time.Now()}
		k.rights.Store(&c.Rights)
		ks.byCert[c], ks.inOrder = k, append(ks.inOrder, k)
		close(ks.arrived)
		ks.arrived = make(chan struct{})
	}
	if len(k.links) >= 7*(ks.files-ks.links) { // all workers may have one key, so it can take seven eighths of what the others leave
		return nil, errKeyLinks
	}
	k.links[l] = struct{}{}
	ks.links++
	return k, nil
}

func (ks *keys) leave(l *link, k *key) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	delete(k.links, l)
	k.idle = time.Now()
	ks.links--
}

// remember has the witnesses asked about a key for a while yet, though it may have no link.
func (ks *keys) remember(k *key) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	k.idle = time.Now()
}

// denied says why a key is not served, if it is not.
func (ks *keys) denied(k *key) error {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	if k.denial == nil && k.rights.Load().ExpiredAt(time.Now().UnixNano()) {
		return errExpired
	}
	return k.denial
}

// newsOf returns a channel that is closed when a witness next answers for a key.
func (ks *keys) newsOf(k *key) <-chan struct{} {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	if k.news == nil {
		k.news = make(chan struct{})
	}
	return k.news
}

// after returns the next keys to ask about, and a channel that is closed when another comes.
func (ks *keys) after(place int) (lot []*key, all int, arrived <-chan struct{}) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	from, _ := slices.BinarySearchFunc(ks.inOrder, place+1, func(k *key, place int) int { return cmp.Compare(k.place, place) })
	return slices.Clone(ks.inOrder[from:min(from+access.MaxKeys, len(ks.inOrder))]), len(ks.inOrder), ks.arrived
}

// heard takes a witness's answer to a question that was sent at some time. Any one can take rights away, since the others may not have come as far.
func (ks *keys) heard(from witness, asked time.Duration, lot []*key, found []access.Curtailment) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	for _, c := range found {
		if c.N >= 0 && c.N < len(lot) {
			lot[c.N].curtail(c)
		}
	}
	for _, k := range lot {
		at := k.asked[from.shard].note(from, asked)
		if k.denial == nil {
			k.confirmed.Store(max(k.confirmed.Load(), int64(at)))
		}
		if at != 0 && !k.isKnown {
			k.isKnown = true
			close(k.known)
		}
		if k.news != nil {
			close(k.news)
			k.news = nil
		}
	}
}

func (k *key) curtail(c access.Curtailment) {
	was := *k.rights.Load()
	if left, err := c.Leaves(was); err != nil {
		k.deny(fmt.Errorf("%w: %w", lockledger.ErrDenied, err))
	} else if left != was {
		k.rights.Store(&left)
		for l := range k.links {
			go l.confine()
		}
	}
}

func (k *key) deny(why error) {
	if k.denial == nil {
		k.denial = why
		k.confirmed.Store(0)
		k.dismiss(why)
	}
}

func (k *key) dismiss(why error) {
	for l := range k.links {
		go l.dismiss(why) // a busy link must not hold up all keys
	}
}

// review ends the links of certificates that have expired or been retired, and of programs that are too old, and forgets idle keys.
func (ks *keys) review(ctx context.Context) {
	for checked, tick := ks.member.Newest().File, time.Tick(reviewEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		file, now := ks.member.Newest().File, time.Now()
		ks.mu.Lock()
		ks.inOrder = slices.DeleteFunc(ks.inOrder, func(k *key) bool {
			if k.rights.Load().ExpiredAt(now.UnixNano()) {
				k.dismiss(errExpired) // not for good, since this clock may be wrong
			}
			forget := len(k.links) == 0 && now.Sub(k.idle) > rememberKey
			if forget {
				delete(ks.byCert, k.Credential)
			}
			return forget
		})
		var suspects []*key
		if file != checked && file.AdmitsFewer(checked) {
			suspects = slices.Clone(ks.inOrder)
		}
		ks.mu.Unlock()
		if file.MaxRules() > checked.MaxRules() {
			ks.dismissOld(file)
		}
		checked = file
		for _, k := range suspects {
			if !file.Enrolled(k.Credential) {
				ks.mu.Lock()
				k.deny(errRetired)
				ks.mu.Unlock()
			}
		}
	}
}
