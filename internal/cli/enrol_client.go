package cli

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

// This file enrols a client, or renews its certificate. A narrower one limits the earlier ones only once the shards have it, so the owner's notes guard against taking a key to be more limited than it is.

// term is how long a certificate lasts, or zero for ever.
type term time.Duration

const longestTerm = 100 * 365 * 24 * time.Hour

func (t *term) UnmarshalText(text []byte) error {
	d, err := time.ParseDuration(string(text))
	if string(text) != "never" && (err != nil || d <= 0 || d > longestTerm) {
		return errors.New(`give a duration of up to 100 years, such as 2160h for 90 days, or "never"`)
	}
	*t = term(d)
	return nil
}

// enrolClient returns a sentence for each limit that it has set.
func (c *enrolCommand) enrolClient(f *cluster.File, owner sig.Signer, role cluster.Role) (limits string, _ error) {
	last, err := ownerdir.LastEnrolment(c.Owner, f, c.Key)
	if errors.Is(err, ownerdir.ErrNotesLost) {
		if c.Expires == nil || !c.choosesPrefixes() && role != cluster.Operator {
			return "", fmt.Errorf("give this key's limits, as --expires and --read or --write, and check that it was not revoked: %w", err)
		}
	} else if err != nil {
		return "", err
	}
	e := c.enrolment(last)
	e.Issuer = f.Owner
	rights, err := e.Rights()
	if err = cmp.Or(err, rights.Suit(role)); err != nil {
		return "", err
	}
	earlier, err := ownerdir.Enrolments(c.Owner, f, c.Key)
	if err != nil {
		return "", err
	}
	until, err := widerUntil(f, earlier, role, rights)
	if err != nil {
		return "", err
	}
	confined := len(e.Read)+len(e.Write) > 0
	e.Serial = e.Serial.Marked(confined || !until.IsZero()) // the notes may lack a wider certificate
	rights = rights.WithSerial(e.Serial)
	if !c.All && (confined || !e.Expires.IsZero()) { // likewise
		c.narrowing = &narrowing{f.EnrolWithin(owner, c.Key, role, rights), newCourier(f, owner), until}
	}
	// This signs last, so that a signing command which fails leaves no certificate that the notes lack.
	if err := profiles.IssueNamed(f, c.Out, owner, c.Key, role, e.Name, rights); err != nil {
		return "", err
	}
	if confined {
		reads, writes := describePrefixes(&e)
		limits = fmt.Sprintf("It may read %s, and write %s.\n", reads, writes)
	}
	if cluster.IsAgentsName(e.Name) && role != cluster.Gateway {
		limits += "By its name, workers will trust it as an agent.\n"
	}
	if !e.Expires.IsZero() {
		limits += fmt.Sprintf("It expires at %s.\n", e.Expires.Format(time.RFC3339))
	}
	return limits, ownerdir.NoteEnrolment(c.Owner, f, c.Key, e)
}

func (c *enrolCommand) choosesPrefixes() bool { return len(c.Read)+len(c.Write) > 0 }

// enrolment takes from the key's last certificate whatever the flags leave out, so that a renewal never lifts a limit by oversight.
func (c *enrolCommand) enrolment(last ownerdir.Enrolment) ownerdir.Enrolment {
	e := ownerdir.Enrolment{Role: c.Role, Name: cmp.Or(c.Name, last.Name), Read: last.Read, Write: last.Write, Issued: time.Now().UTC()}
	if e.Follow(last, c.choosesPrefixes()); c.choosesPrefixes() {
		e.Read, e.Write = c.Read, c.Write
	}
	if c.Expires != nil && *c.Expires != 0 {
		e.Expires = e.Issued.Add(time.Duration(*c.Expires))
	} else if c.Expires == nil && !last.Expires.IsZero() {
		e.Expires = e.Issued.Add(last.Expires.Sub(last.Issued))
	}
	return e
}

// widerUntil returns when the last certificate that gives the key more expires, or zero. It refuses to take what one gives it for good.
func widerUntil(f *cluster.File, earlier []ownerdir.Enrolment, role cluster.Role, rights cluster.Rights) (until time.Time, _ error) {
	const instead = "which a new certificate would not cancel; bar it with `lockledger revoke`, and enrol a new key"
	for _, e := range earlier {
		has, _ := cluster.ParseRole(e.Role)
		switch its, err := e.Rights(); {
		case err != nil:
			return until, err
		case standingOf(f, &e) != valid:
		case has != role && !role.May(has):
			return until, fmt.Errorf("this key has the role %s, %s", has, instead)
		case rights.Spans(its) && !its.Outlasts(rights):
		case e.Expires.IsZero():
			return until, fmt.Errorf("this key has more rights than that, with no expiry, %s", instead)
		case e.Expires.After(until):
			until = e.Expires
		}
	}
	return until, nil
}
