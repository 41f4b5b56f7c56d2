package cluster

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
	"unique"

	"github.com/lockledger/lockledger/internal/base/codec"
)

// Limits on the prefixes of one credential.
const (
	MaxPrefixes = 32 // to read and to write, together
	MaxPrefix   = 128
)

// ErrExpired refuses a client whose credential has passed its expiry.
var ErrExpired = errors.New("the credential has expired; ask the owner for a new certificate")

// Rights limit a client's credential to some prefixes, and to a time. The zero value sets no limit.
// Equal rights compare equal with ==, at the cost of two pointers.
type Rights struct {
	limits unique.Handle[rightsLimits]
	serial unique.Handle[Serial]
}

type rightsLimits struct {
	read, write prefixes
	expires     int64
	nothing     bool // Within has left no prefix
}

// prefixes has a zero byte after each. No prefix contains one, since that byte starts the record of a Once id.
type prefixes string

const (
	prefixEnd = "\x00"
	// everything is the empty prefix alone.
	everything = prefixes(prefixEnd)
)

func joinPrefixes(list []string) prefixes {
	if len(list) == 0 {
		return ""
	}
	return prefixes(strings.Join(list, prefixEnd) + prefixEnd)
}

func (p prefixes) all(yield func(string) bool) {
	for p != "" {
		prefix, rest, _ := strings.Cut(string(p), prefixEnd)
		if p = prefixes(rest); !yield(prefix) {
			return
		}
	}
}

func (p prefixes) list() []string { return slices.Collect(p.all) }

// have reports whether a name starts with one of the prefixes.
func (p prefixes) have(name []byte) bool {
	for prefix := range p.all {
		if len(name) >= len(prefix) && string(name[:len(prefix)]) == prefix {
			return true
		}
	}
	return false
}

// NewRights confines a key to some prefixes, unless there are none. It expires at a time in Unix nanoseconds, unless that is zero.
func NewRights(read, write []string, expires int64) (Rights, error) {
	read, write = slices.Compact(slices.Sorted(slices.Values(read))), slices.Compact(slices.Sorted(slices.Values(write)))
	if len(read)+len(write) > MaxPrefixes {
		return Rights{}, fmt.Errorf("a credential can have at most %d prefixes", MaxPrefixes)
	}
	for _, prefix := range slices.Concat(read, write) {
		if len(prefix) > MaxPrefix || !utf8.ValidString(prefix) || strings.Contains(prefix, prefixEnd) {
			return Rights{}, fmt.Errorf("a prefix must be UTF-8 without a zero byte, and have at most %d bytes", MaxPrefix)
		}
	}
	if expires < 0 {
		return Rights{}, errors.New("an expiry must be from 1970 to 2262")
	}
	return rightsLimits{read: joinPrefixes(read), write: joinPrefixes(write), expires: expires}.rights(), nil
}

func (limits rightsLimits) rights() Rights {
	if limits == (rightsLimits{}) {
		return Rights{}
	}
	return Rights{limits: unique.Make(limits)}
}

// IsZero reports whether there is no limit at all. There may still be a serial.
func (r Rights) IsZero() bool { return r.limits == unique.Handle[rightsLimits]{} }

func (r Rights) stated() rightsLimits {
	if r.IsZero() {
		return rightsLimits{}
	}
	return r.limits.Value()
}

// Prefixes returns those that the owner has given, in order. A key with none at all is not confined.
func (r Rights) Prefixes() (read, write []string) {
	return r.stated().read.list(), r.stated().write.list()
}

// inForce is stated with the empty prefix for a key that has none.
func (r Rights) inForce() rightsLimits {
	limits := r.stated()
	if limits.read == "" && limits.write == "" && !limits.nothing {
		limits.write = everything
	}
	return limits
}

// Expires is in Unix nanoseconds, or zero for never.
func (r Rights) Expires() int64 { return r.stated().expires }

// ExpiredAt takes a time in Unix nanoseconds.
func (r Rights) ExpiredAt(now int64) bool {
	return !r.IsZero() && r.Expires() != 0 && now >= r.Expires()
}

// Reads reports whether the key may read a name, and so all that start with it. Writing implies reading.
func (r Rights) Reads(name []byte) bool { return r.Writes(name) || r.inForce().read.have(name) }

// Writes is Reads for exclusive locks and Once ids. The key's role must allow those too.
func (r Rights) Writes(name []byte) bool { return r.IsZero() || r.inForce().write.have(name) }

// ReadsAll reports whether no name is hidden from the key.
func (r Rights) ReadsAll() bool { return r.Reads(nil) }

// Covers reports whether a key with r may read all that one with the other rights may.
func (r Rights) Covers(other Rights) bool {
	if r == other || r.ReadsAll() {
		return true
	}
	limits := other.inForce()
	for _, list := range [...]prefixes{limits.read, limits.write} {
		for prefix := range list.all {
			if !r.Reads([]byte(prefix)) {
				return false
			}
		}
	}
	return true
}

// RefuseRead says why the key may not read what is described, such as a quoted name or "the log".
func (r Rights) RefuseRead(what string) error {
	return refuse("read", what, r.inForce().read+r.inForce().write)
}

// RefuseWrite is RefuseRead for a write.
func (r Rights) RefuseWrite(what string) error { return refuse("write", what, r.inForce().write) }

// CheckPrefix refuses a prefix under which the key may not read everything.
func (r Rights) CheckPrefix(prefix []byte) error {
	switch {
	case r.Reads(prefix):
		return nil
	case len(prefix) == 0:
		return r.RefuseRead("all records")
	}
	return r.RefuseRead(fmt.Sprintf("all under %q", prefix))
}

func refuse(verb, what string, allowed prefixes) error {
	list := slices.Compact(slices.Sorted(allowed.all))
	if len(list) == 0 {
		return fmt.Errorf("this key may not %s %s, and has no prefix to %[1]s", verb, what)
	}
	for i, prefix := range list {
		list[i] = strconv.Quote(prefix)
	}
	return fmt.Errorf("this key may not %s %s, only names that start with %s", verb, what, strings.Join(list, " or "))
}

// Suit refuses rights that make no sense for a role.
func (r Rights) Suit(role Role) error {
	switch limits := r.stated(); {
	case !role.IsClient() && r != Rights{}:
		return fmt.Errorf("a %s's certificate has no prefixes and no expiry", role)
	case role == Operator && limits.read+limits.write != "":
		return errors.New("an operator has no prefixes, since its orders reach every record")
	case role != Worker && limits.write != "":
		return fmt.Errorf("a %s writes nothing, so it has only prefixes to read", role)
	}
	return nil
}

// withRights is added to a role that is followed by Rights.
const withRights = 0x80

// CodeRole codes a role with its rights. Without a limit or a serial, that is the role's byte alone.
func CodeRole(c *codec.Coder, role *Role, r *Rights) {
	first := *role
	if *r != (Rights{}) {
		first |= withRights
	}
	if codec.U8(c, &first); c.Reading() {
		*role, *r = first&^withRights, Rights{}
	}
	if first&withRights != 0 {
		r.Code(c)
		c.Require(r.Suit(*role) == nil, "rights that do not suit the role")
	}
}

// Code implements codec.Format, for rights that have some limit or a serial.
func (r *Rights) Code(c *codec.Coder) {
	read, write := r.Prefixes()
	expires, serial, reads, writes := r.Expires(), r.Serial(), uint8(len(read)), uint8(len(write))
	if r.HasSerial() {
		reads |= withSerial
	}
	if codec.U8(c, &reads); reads&withSerial != 0 {
		serial.code(c)
	}
	codePrefixes(c, &read, reads&^withSerial)
	codec.U8(c, &writes)
	codePrefixes(c, &write, writes)
	if codec.U64(c, &expires); c.Reading() && c.Err() == nil {
		rights, err := NewRights(read, write, expires)
		*r = rights.WithSerial(serial)
		c.Require(err == nil && *r != Rights{}, "not a limit on a credential")
	}
}

// withSerial is added to the first count of Rights that have a serial.
const withSerial = 0x80

func codePrefixes(c *codec.Coder, list *[]string, n uint8) {
	if c.Reading() {
		*list = make([]string, n)
	}
	for i := range *list {
		c.String(&(*list)[i])
		c.Require(i == 0 || (*list)[i-1] < (*list)[i], "prefixes out of order")
	}
}

// Size is an upper bound on what the rights add to a role's encoding.
func (r Rights) Size() int {
	if r == (Rights{}) {
		return 0
	}
	return 26 + 3*MaxPrefixes + len(r.stated().read) + len(r.stated().write)
}
