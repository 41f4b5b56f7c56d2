package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file holds flags that several commands share.

// ProfileFlag is embedded by each command that talks to a cluster.
type ProfileFlag struct {
	Profile string `required:"" env:"LOCKLEDGER_PROFILE" placeholder:"DIR" help:"Directory with the cluster file, a key and its certificate."`
}

func (p ProfileFlag) member() (*cluster.Member, error) { return profiles.LoadMember(p.Profile) }

// current is member, once it has learned any new cluster file. A session learns those by itself.
func (p ProfileFlag) current(ctx context.Context) (*cluster.Member, error) {
	member, err := p.member()
	if err != nil {
		return nil, err
	}
	if !member.Credential.Role.IsClient() { // its links would take the place of that node's own
		return nil, p.notAClient(member)
	}
	return ask.CatchUp(ctx, member), nil
}

func (p ProfileFlag) notAClient(member *cluster.Member) error {
	return fmt.Errorf("%s is a %s's directory, not a client's", p.Profile, member.Credential.Role)
}

// unconfined is current, for a command that reads the log, a checkpoint or evidence.
func (p ProfileFlag) unconfined(ctx context.Context) (*cluster.Member, error) {
	member, err := p.current(ctx)
	if err == nil && !member.Rights().ReadsAll() {
		return nil, fmt.Errorf("%w: %w", lockledger.ErrDenied, member.Rights().RefuseRead(access.Everything))
	}
	return member, err
}

// open uses no agents, since commands rely on a session of their own.
func (p ProfileFlag) open(ctx context.Context, options ...lockledger.Option) (*lockledger.Client, error) {
	return lockledger.Open(ctx, p.Profile, append(options, lockledger.WithAgents())...)
}

// client is current, for a command that opens a session.
func (p ProfileFlag) client(ctx context.Context) (*cluster.Member, error) {
	member, err := p.current(ctx)
	if err == nil && !member.Credential.Role.May(cluster.Reader) {
		return nil, p.notAClient(member)
	}
	return member, err
}

// LabelFlag is embedded by the commands that hold locks for long.
type LabelFlag struct {
	Label label `placeholder:"TEXT" help:"What locks and the dashboard show beside its locks (default: its host and process)."`
}

type label string

// Validate is called by the parser.
func (l label) Validate() error { return cluster.CheckLabel(string(l)) }

func (f LabelFlag) labelled() []lockledger.Option {
	if f.Label == "" {
		return nil
	}
	return []lockledger.Option{lockledger.WithLabel(string(f.Label))}
}

// operator is client, for a command that hands in an order.
func (p ProfileFlag) operator(ctx context.Context) (*cluster.Member, error) {
	member, err := p.client(ctx)
	if err == nil && member.Credential.Role != cluster.Operator {
		return nil, fmt.Errorf("not allowed: only an operator may hand in an order, and %s is a %s's profile", p.Profile, member.Credential.Role)
	}
	return member, err
}

// ProofFlag is embedded by the commands that can save a proof.
type ProofFlag struct {
	Proof string `placeholder:"FILE" help:"Save the proof in this new file, for lockledger verify."`
}

// check comes before the lock is asked for, so that a refusal has written nothing.
// It lets through a device, and the empty file that mktemp makes.
func (p ProofFlag) check() error {
	if info, err := os.Stat(p.Proof); p.Proof == "-" || err == nil && (info.IsDir() || info.Mode().IsRegular() && info.Size() > 0) {
		return refuseExisting(p.Proof)
	}
	if p.Proof == "" || exists(p.Proof) {
		return nil
	}
	trial, err := durable.Create(p.Proof)
	if err != nil {
		return err
	}
	trial.Abort()
	return durable.SyncName(p.Proof)
}

func (p ProofFlag) save(g interface{ Proof() []byte }) error {
	if p.Proof == "" {
		return nil
	}
	if !exists(p.Proof) {
		return durable.WriteNew(p.Proof, g.Proof(), 0o600)
	}
	if err := p.check(); err != nil { // another command may have taken the name meanwhile
		return err
	}
	return os.WriteFile(p.Proof, g.Proof(), 0o600)
}
