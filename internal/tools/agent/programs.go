package agent

import (
	"fmt"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/build"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file keeps track of the programs that callers on the network run. One that checks proofs must know the cluster's rules, or all its writes would end as unknown.

// noteProgram takes what a link's Hello has said, and refuses a program that is too old.
func (ks *keys) noteProgram(l *link, said cluster.Program) error {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	l.guest.program = cluster.ProgramOf(said.Release, said.Rules)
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

func (ks *keys) count() (all core.Census) {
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
