package cluster

import (
	"unique"

	"github.com/lockledger/lockledger/internal/base/codec"
)

// This file lets a certificate take rights from its key's earlier ones.

// Serial orders the certificates of one key. It has two times of the owner's, in Unix nanoseconds, and not a count, which an old copy of its notes would repeat.
// It is zero in the certificates of 0.4.0 and before, which come first.
type Serial struct {
	Issued uint64 `json:"issued"`
	// Chosen is when the owner last gave the prefixes. A renewal that only copies them keeps it, and so cannot undo a choice that its notes lack.
	Chosen uint64 `json:"chosen"`
}

func (s *Serial) code(c *codec.Coder) {
	codec.U64(c, &s.Issued)
	codec.U64(c, &s.Chosen)
	c.Require(s.Issued != 0, "a serial of zero")
}

// Narrows reports whether an earlier certificate may give the key more. The last bit of Issued says so.
func (s Serial) Narrows() bool { return s.Issued&1 == 1 }

// Marked sets that bit, and never makes the serial earlier.
func (s Serial) Marked(narrows bool) Serial {
	if s.Narrows() != narrows {
		s.Issued++
	}
	return s
}

// HasSerial reports whether Serial is other than zero.
func (r Rights) HasSerial() bool { return r.serial != unique.Handle[Serial]{} }

// Serial places the certificate among those of its key.
func (r Rights) Serial() Serial {
	if !r.HasSerial() {
		return Serial{}
	}
	return r.serial.Value()
}

// WithSerial returns the same limits under another serial.
func (r Rights) WithSerial(s Serial) Rights {
	if s == (Serial{}) {
		return Rights{limits: r.limits}
	}
	return Rights{r.limits, unique.Make(s)}
}

// Newest returns the prefixes that were chosen last, with the expiry that was issued last. In a tie r wins.
func (r Rights) Newest(other Rights) Rights {
	limits, serial, its := r.stated(), r.Serial(), other.Serial()
	if its.Chosen > serial.Chosen {
		limits.read, limits.write, serial.Chosen = other.stated().read, other.stated().write, its.Chosen
	}
	if its.Issued > serial.Issued {
		limits.expires, serial.Issued = other.Expires(), its.Issued
	}
	return limits.rights().WithSerial(serial)
}

// Within returns what is left of r beside its key's Newest rights: where those are later, only what both allow. It is r itself if that loses nothing.
// So a process that has yet to get its new certificate keeps what that would leave it. The result is for checks, and has no encoding.
func (r Rights) Within(newest Rights) Rights {
	if newest.IsZero() || newest == r {
		return r
	}
	left := r.stated()
	if newest.Serial().Chosen > r.Serial().Chosen && !newest.Spans(r) {
		a, b := r.inForce(), newest.inForce()
		left.read, left.write = (a.read + a.write).meet(b.read+b.write), a.write.meet(b.write)
		left.nothing = left.read == ""
	}
	if newest.Serial().Issued > r.Serial().Issued && r.Outlasts(newest) {
		left.expires = newest.Expires()
	}
	return Rights{left.rights().limits, r.serial}
}

// Spans reports whether r allows every read and write that the other rights do.
func (r Rights) Spans(other Rights) bool {
	for prefix := range other.inForce().write.all {
		if !r.Writes([]byte(prefix)) {
			return false
		}
	}
	return r.Covers(other)
}

// Outlasts reports whether the other rights expire first.
func (r Rights) Outlasts(other Rights) bool {
	return other.Expires() != 0 && !r.ExpiredAt(other.Expires())
}

// meet returns the prefixes of the names that both have.
func (p prefixes) meet(other prefixes) prefixes { return p.under(other) + other.under(p) }

func (p prefixes) under(other prefixes) (kept prefixes) {
	for prefix := range p.all {
		if other.have([]byte(prefix)) {
			kept += prefixes(prefix + prefixEnd)
		}
	}
	return kept
}
