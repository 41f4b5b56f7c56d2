package shell

import (
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// The certificate is polled, since a watch on the file would miss a network disk's changes, and a swap of the links above it.
const (
	// RereadCertificate is how soon a running client takes up a new one.
	RereadCertificate = time.Second
	// One that nothing is about to end is read seldom, or that would be a twentieth of what a crowd's clients do.
	rereadLasting = 30 * time.Second
)

// RereadAfter is how often a running member reads its profile. It need not hurry for wider prefixes, since a client looks for those itself before it refuses a call.
func RereadAfter(m *cluster.Member) time.Duration {
	if m.Rights().Expires() != 0 || m.Credential.Role == cluster.Gateway || len(m.Newest().File.Issuers) > 0 {
		return RereadCertificate
	}
	return rereadLasting
}

// rereadNow is for a new cluster file, which may end the certificate that has so far been read seldom.
func (s *Shell) rereadNow() {
	select {
	case s.reread <- struct{}{}:
	default:
	}
}

// OnBadCertificate has report told when the profile gets a certificate that the member cannot take up. Otherwise that is logged.
func (s *Shell) OnBadCertificate(report func(error)) { s.badCertificate.Store(&report) }

// BadCertificate is the warning for that.
const BadCertificate = "lockledger: cannot take up the profile's new certificate, and goes on with the last one"

// watchCertificate gives each core a turn once a client has a renewed certificate, so that even an idle session takes it up in time.
func (s *Shell) watchCertificate() {
	known, failures := s.member.Renewed(), 0
	for soon := false; ; {
		wait := RereadAfter(s.member)
		if soon { // a session tells its member of a file only after its shell
			wait = RereadCertificate
		}
		select {
		case <-s.ctx.Done():
			return
		case <-s.reread:
			soon = true
		case <-time.After(wait):
			soon = false
		}
		if err := s.member.Refresh(); err == nil {
			failures = 0
		} else if failures++; failures == 2 { // the first may have met a file that was half written
			s.reportCertificate(err)
		}
		if renewed := s.member.Renewed(); renewed != known {
			known = renewed
			s.log.Info("took up a new certificate")
			s.wakeAll()
		}
	}
}

func (s *Shell) reportCertificate(err error) {
	if report := s.badCertificate.Load(); report != nil {
		(*report)(err)
	} else {
		s.log.Warn(BadCertificate, "err", err)
	}
}

func (s *Shell) wakeAll() {
	s.mu.Lock()
	loops := slices.Collect(maps.Values(s.loops))
	s.mu.Unlock()
	for _, l := range loops {
		l.Do(func() {})
	}
}
