package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"net" //nolint:depguard // only to parse an address
	"regexp"
	"strconv"

	"github.com/lockledger/lockledger/internal/base/sig"
)

// The limits on a cluster's size.
const (
	MinWitnesses    = 3
	MaxWitnesses    = 15
	MaxCoordinators = 255
	MaxShards       = 64
	MaxChanges      = 500 // in one cluster's life
)

// Names end up in paths, logs and metric labels.
var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9._:%-]+$`)
)

// CheckSize says why a cluster cannot have this many witnesses in each shard,
// coordinators and shards, if so.
func CheckSize(witnesses, coordinators, shards int) error {
	switch {
	case shards < 1 || shards > MaxShards:
		return fmt.Errorf("a cluster has 1 to %d shards, not %d", MaxShards, shards)
	case witnesses < MinWitnesses || witnesses > MaxWitnesses || witnesses%2 == 0:
		return fmt.Errorf("a shard has an odd number of witnesses from %d to %d, not %d", MinWitnesses, MaxWitnesses, witnesses)
	case coordinators < 1 || coordinators > MaxCoordinators:
		return fmt.Errorf("a cluster has 1 to %d coordinators, not %d", MaxCoordinators, coordinators)
	}
	return nil
}

func (f *File) validate(before *checked) error {
	switch {
	case f.Version == 0:
		return errors.New("the version must be 1 or more")
	case f.Retention <= 0 || f.Tolerance <= 0:
		return errors.New("retention and tolerance must be above zero")
	case !before.sound(f.Owner):
		return fmt.Errorf("the owner: %w", ErrUnsound)
	}
	if err := f.validateShards(); err != nil {
		return err
	}
	keys := map[sig.PublicKey]string{f.Owner: "the owner"}
	addresses := make(map[string]string)
	names := make(map[string]bool)
	for _, n := range f.Nodes() {
		if err := n.validate(before); err != nil {
			return fmt.Errorf("node %q: %w", n.Name, err)
		}
		switch {
		case names[n.Name]:
			return fmt.Errorf("two nodes are named %s", n.Name)
		case keys[n.Key] != "":
			return fmt.Errorf("%s and %s have the same key", keys[n.Key], n.Name)
		case addresses[n.Address] != "":
			return fmt.Errorf("%s and %s have the same address", addresses[n.Address], n.Name)
		}
		names[n.Name], keys[n.Key], addresses[n.Address] = true, n.Name, n.Name
	}
	return cmp.Or(f.validateRules(), f.validateChange(), f.validateRoles(before))
}

func (f *File) validateShards() error {
	witnesses := 0
	if len(f.Shards) > 0 {
		witnesses = len(f.Shards[0].Witnesses)
	}
	if err := CheckSize(witnesses, len(f.Coordinators), len(f.Shards)); err != nil {
		return err
	}
	for s, shard := range f.Shards {
		if len(shard.Witnesses) != witnesses {
			return fmt.Errorf("shard %d has %d witnesses, but shard 0 has %d", s, len(shard.Witnesses), witnesses)
		}
		for i, w := range shard.Witnesses {
			if first := shard.Witness(w.Key); first != i {
				return fmt.Errorf("%q and %q have the same key", shard.Witnesses[first].Name, w.Name)
			}
		}
	}
	return nil
}

// ErrUnsound refuses a key whose signatures would prove nothing.
var ErrUnsound = errors.New("not a usable Ed25519 public key; copy the one that `lockledger keygen` printed")

func (n Node) validate(before *checked) error {
	if len(n.Name) > 63 || !namePattern.MatchString(n.Name) {
		return errors.New("a name has 1 to 63 letters, digits, dots, dashes or underscores, and starts with a letter or digit")
	}
	if !before.sound(n.Key) {
		return ErrUnsound
	}
	host, port, err := net.SplitHostPort(n.Address)
	number, badPort := strconv.ParseUint(port, 10, 16)
	if err != nil || badPort != nil || number == 0 || len(host) > 253 || !hostPattern.MatchString(host) {
		return fmt.Errorf("the address %q is not HOST:PORT", n.Address)
	}
	return nil
}
