package cluster

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/lockledger/lockledger/internal/base/sig"
)

// Fixture is a whole cluster in memory, for tests and the simulator. Its keys
// follow from a seed, so they are no secret.
type Fixture struct {
	File  *File
	Owner *sig.PrivateKey
	seed  uint64
}

// Generate makes a cluster in which every witness serves every shard. Its
// addresses lead nowhere: see File.WithAddresses.
func Generate(seed uint64, witnesses, coordinators, shards int) *Fixture {
	x := &Fixture{seed: seed}
	x.Owner = x.key(0, 0)
	var leaders []Node
	for n := range coordinators {
		leaders = append(leaders, x.Node(Coordinator, n))
	}
	var sites [][]Node
	for n := range witnesses {
		sites = append(sites, []Node{x.Node(Witness, n)})
	}
	x.File = New(leaders, sites, shards)
	x.File.ID = sha256.Sum256(fmt.Appendf(nil, "fixture %d", seed))
	x.File.Sign(x.Owner)
	return x
}

// Under returns the cluster as if it had been made under other rules. With zero its file names none, as before 0.6.0.
func (x *Fixture) Under(rules uint16) *Fixture {
	under, file := *x, *x.File
	file.Rules = rules
	file.Sign(x.Owner)
	under.File = &file
	return &under
}

// Node returns the nth node of a role, for any n.
func (x *Fixture) Node(role Role, n int) Node {
	name := NodeName(role, n)
	return Node{Name: name, Key: x.key(role, n).Public(), Address: name + ".invalid:7400"}
}

// Change returns the cluster under the next version of its file, which edit makes.
func (x *Fixture) Change(edit func(*File)) *Fixture {
	next := *x
	next.File = x.File.Next(x.File.Version + 1)
	edit(next.File)
	next.File.Sign(x.Owner)
	return &next
}

// ChangeWitnesses is a Change after which every shard has the witnesses with these numbers.
func (x *Fixture) ChangeWitnesses(numbers ...int) *Fixture {
	return x.Change(func(f *File) {
		for s := range f.Shards {
			f.Shards[s].Witnesses = nil
			for _, n := range numbers {
				f.Shards[s].Witnesses = append(f.Shards[s].Witnesses, x.Node(Witness, n))
			}
		}
	})
}

// ChangeOwner is a Change to a new owner's key, under which the old one's certificates still count.
func (x *Fixture) ChangeOwner() *Fixture {
	next := x.Change(func(f *File) { f.Issuers = append(f.Issuers, f.Owner) })
	next.Owner = x.key(0, int(next.File.Version))
	next.File.SignOver(x.Owner, next.Owner)
	return next
}

// NodeName is what a generated or local cluster calls its nth node of a role.
func NodeName(role Role, n int) string { return fmt.Sprintf("%s-%d", role, n) }

// Witness returns the nth witness.
func (x *Fixture) Witness(n int) *Member { return x.member(Witness, n) }

// Coordinator returns the nth coordinator.
func (x *Fixture) Coordinator(n int) *Member { return x.member(Coordinator, n) }

// Server returns the member that a Node of the fixture stands for.
func (x *Fixture) Server(node Node) *Member {
	name, number, _ := strings.Cut(node.Name, "-")
	role, _ := ParseRole(name)
	n, _ := strconv.Atoi(number)
	return x.member(role, n)
}

// Client returns the nth client of a role, for any n.
func (x *Fixture) Client(role Role, n int) *Member { return x.member(role, n) }

func (x *Fixture) key(role Role, n int) *sig.PrivateKey {
	return sig.NewPrivateKey(sha256.Sum256(fmt.Appendf(nil, "fixture %d %d %d", x.seed, role, n)))
}

func (x *Fixture) member(role Role, n int) *Member { return x.Limited(role, n, Rights{}) }

// Limited is Client with a credential that has limits.
func (x *Fixture) Limited(role Role, n int, rights Rights) *Member {
	key := x.key(role, n)
	c := x.File.EnrolWithin(x.Owner, key.Public(), role, rights)
	certificate := sync.OnceValues(func() ([]byte, error) { return Certify(x.Owner, c, Badge{}) })
	return &Member{File: x.File, Key: key, Credential: c, Certificate: certificate, Trust: new(Trust), Renewals: new(Renewals)}
}
