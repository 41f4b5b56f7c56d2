package cluster

// This file lets a certificate take rights from its key's earlier ones.

// Serial is higher than that of every earlier certificate of the key which allows more.
func (r Rights) Serial() uint32 { return r.stated().serial }

// WithSerial returns the same limits under another serial.
func (r Rights) WithSerial(serial uint32) Rights {
	limits := r.stated()
	limits.serial = serial
	return limits.rights()
}

// Within returns what is left of r once its key has the newer rights: all of it, or with a lower serial only what both allow.
// So a process that has yet to get its new certificate keeps what that would leave it. The result is for checks, and has no encoding.
func (r Rights) Within(newer Rights) Rights {
	if newer.IsZero() || newer.Serial() <= r.Serial() {
		return r
	}
	a, b := r.inForce(), newer.inForce()
	left := rightsLimits{read: (a.read + a.write).meet(b.read + b.write), write: a.write.meet(b.write), expires: b.expires, serial: b.serial}
	if left.nothing = left.read == ""; a.expires != 0 && !newer.ExpiredAt(a.expires) {
		left.expires = a.expires
	}
	return left.rights()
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
