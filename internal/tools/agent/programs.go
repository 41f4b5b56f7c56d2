package agent

import (
	"cmp"
	"fmt"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/build"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps track of the programs that callers on the network run. One that checks proofs must know the cluster's rules, or all its writes would end as unknown.

// noteProgram takes what a link's Hello has said, and refuses a program that is too old.
func (ks *keys) noteProgram(l *link, said cluster.Program) error {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	l.guest.program = cluster.ProgramOf(said.Release, said.Rules)
	if k := l.guest.key; k != nil {
		ks.seen.Note(cmp.Or(said.Rules, cluster.KnownRules), k.Key) // one that names no rules checks no proofs, and is never refused
	}
	return l.guest.tooOldFor(ks.member.Newest().File)
}

func (g *guest) tooOldFor(f *cluster.File) error {
	if g.program.Rules == 0 || g.program.Rules >= f.MaxRules() {
		return nil
	}
	return fmt.Errorf("%w: %w", lockledger.ErrDenied, g.program.TooOldFor(f.MaxRules(), build.Version))
}

// dismissOld ends the streams of the programs that are too old for a file.
func (ks *keys) dismissOld(f *cluster.File) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	for _, k := range ks.inOrder {
		for l := range k.links {
			if err := l.guest.tooOldFor(f); err != nil {
				go l.dismiss(err)
			}
		}
	}
}

// IsNamed reports whether the agent's certificate has an agent's name, as workers on the network demand.
func (a *Agent) IsNamed() bool { return isNamed(unwaited.Member(a.sessions.usual)) }

func isNamed(agent *cluster.Member) bool { return cluster.IsAgentsName(agent.Current().Badge.Name) }

// count includes the agent itself, if later rules would have its workers refuse it.
func (ks *keys) count() (all core.Census) {
	if own := ks.member.Credential; !isNamed(ks.member) {
		all.Add(core.Linked{Program: cluster.ProgramOf(build.Version, uint16(wire.NamedAgents)-1), Role: own.Role.String(), Key: own.Key, Links: 1, UnnamedAgent: true})
	}
	ks.mu.Lock()
	defer ks.mu.Unlock()
	for _, k := range ks.inOrder {
		for l := range k.links {
			if p := l.guest.program; p.Rules != 0 {
				all.Add(core.Linked{Program: p, Role: k.Role.String(), Key: k.Key, Links: 1, Host: shell.HostOf(l.socket.Conn)})
			}
		}
	}
	return all
}
