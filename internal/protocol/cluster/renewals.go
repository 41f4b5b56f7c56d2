package cluster

import (
	"sync"
	"sync/atomic"
)

// Issued is all that one certificate gives a member.
type Issued struct {
	Credential
	Badge       Badge
	Certificate func() ([]byte, error)
}

// Renewals has a client's latest certificate. All that a process does under one Member shares it, from any goroutine.
type Renewals struct {
	// Load, if set, returns the certificate that the profile now has, or nil if that is the same as before.
	Load func() (*Issued, error)

	loading sync.Mutex
	latest  atomic.Pointer[Issued]
}

// Renewed returns the last certificate that the member has taken up since its start, or nil.
func (m *Member) Renewed() *Issued {
	if m.Renewals == nil {
		return nil
	}
	return m.Renewals.latest.Load()
}

// Current returns the certificate that the member now goes by, with the member's own label.
func (m *Member) Current() Issued {
	current := Issued{m.Credential, m.Badge, m.Certificate}
	if renewed := m.Renewed(); renewed != nil {
		current = *renewed
		current.Badge.Label = m.Badge.Label
	}
	return current
}

// Rights are those of Current.
func (m *Member) Rights() Rights {
	if renewed := m.Renewed(); renewed != nil {
		return renewed.Rights
	}
	return m.Credential.Rights
}

// Renew takes up another certificate for the member's key and role.
func (m *Member) Renew(next *Issued) { m.Renewals.latest.Store(next) }

// Refresh takes up the certificate in the member's profile, if that has changed. It may block.
func (m *Member) Refresh() error {
	r := m.Renewals
	if r == nil || r.Load == nil {
		return nil
	}
	r.loading.Lock()
	defer r.loading.Unlock()
	next, err := r.Load()
	if next != nil {
		m.Renew(next)
	}
	return err
}
