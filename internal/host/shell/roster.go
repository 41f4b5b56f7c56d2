package shell

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file lets a running core change its servers. A link belongs to a server's key, and follows that key to its new number.

var (
	errRemoved = errors.New("the server is no longer a member")
	errReadmit = errors.New("its certificate may no longer count")
	errMoved   = errors.New("the server has another address now")
)

// SetRoster closes the links of servers that r lacks, and the core hears no more of those.
// A link to an address that has changed breaks, so that the next Send dials the new one.
// If the file ends some owner's certificates, every client's link breaks, so that each is checked again.
// So does the link of any dialler that does not know the file's rules.
func (e *env) SetRoster(r *core.Roster) {
	l, links := (*Loop)(e), e.links
	last := l.roster.Swap(r).File
	readmit := r.File.AdmitsFewer(last)
	if r.File.Set() > last.Set() {
		l.shell.rereadNow()
	}
	l.links = make(map[linkID]*link, len(links))
	clear(l.retries)
	for _, k := range links {
		if l.renumber(k) {
			l.links[k.id] = k
		}
		if readmit && k.peer.Role.IsClient() {
			k.cancel(errReadmit)
		} else if k.tooOldFor(r) {
			k.hangUp() // after the hand-over, which tells it why
		}
	}
}

func (k *link) tooOldFor(r *core.Roster) bool {
	return k.dialler != nil && k.dialler.Rules < r.File.MaxRules()
}

// renumber gives a link its server's number in the present roster. If there is none, it ends the link and returns false.
func (l *Loop) renumber(k *link) bool {
	if k.peer.Role.IsClient() || k.peer.Role == core.Via {
		return true
	}
	roster := l.roster.Load()
	peer, listed := roster.Peer(k.server.Key)
	if k.peer.Role == core.Abroad {
		peer.N = k.peer.N
		if k.id.dialled() {
			counterpart, _ := roster.Node(k.peer)
			peer, listed = k.peer, counterpart.Key == k.server.Key
		}
	}
	if !listed || peer.Role != k.peer.Role {
		k.forgotten = true
		k.cancel(errRemoved)
		return false
	}
	k.peer.N, k.id = peer.N, idOf(peer, k.id.dialled())
	if now, _ := roster.Node(peer); k.id.dialled() && now.Address != k.server.Address {
		k.cancel(errMoved)
	}
	return true
}

// admits checks a dialler's certificate. The dialler has not yet named its shard, so any shard's roster will do.
func (s *Shell) admits(state tls.ConnectionState) (err error) {
	for _, roster := range s.rosters() {
		if err = roster.Admit(state.PeerCertificates[0]); err == nil {
			break
		}
	}
	return err
}

// admitsTo finishes that check once the shard is known. There is work left only while shards are in the middle of a change.
func (s *Shell) admitsTo(l *Loop, cert *x509.Certificate) bool {
	return len(s.rosters()) == 1 || l.roster.Load().Admit(cert) == nil
}

// stillAdmits returns the check for the core's own turn. It has work only if the roster has changed since the handshake began.
func stillAdmits(before []*core.Roster, cert *x509.Certificate) func(*core.Roster) bool {
	return func(now *core.Roster) bool {
		return slices.ContainsFunc(before, now.AdmitsAs) || now.Admit(cert) == nil
	}
}

// rosters lists those of the shards, but only one of any that admit the same members.
func (s *Shell) rosters() (distinct []*core.Roster) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.loops {
		if r := l.roster.Load(); !slices.ContainsFunc(distinct, r.AdmitsAs) {
			distinct = append(distinct, r)
		}
	}
	if len(distinct) == 0 {
		distinct = append(distinct, rosterOf(s.member, 0))
	}
	return distinct
}

func rosterOf(member *cluster.Member, shard uint16) *core.Roster {
	if int(shard) >= len(member.File.Shards) {
		return &core.Roster{File: member.File}
	}
	return core.NewRoster(member.File, shard, member.Credential.Key)
}
