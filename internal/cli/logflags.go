package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
)

// LogFlags is embedded by the commands that read the witnesses' log, an archive or both.
type LogFlags struct {
	Profile string `env:"LOCKLEDGER_PROFILE" placeholder:"DIR" help:"Directory with the cluster file, a key and its certificate."`
	Archive string `placeholder:"DIR" help:"An archive of the log."`
	Cluster string `placeholder:"FILE" help:"Work offline, on the archive alone, and check it against this cluster file."`
}

// load gives no member for work offline.
func (f LogFlags) load(ctx context.Context) (*cluster.File, *cluster.Member, error) {
	if f.Cluster != "" && f.Archive != "" {
		file, err := profiles.Load(f.Cluster)
		return file, nil, err
	}
	if f.Cluster != "" || f.Profile == "" {
		return nil, nil, errors.New("give --profile to read from the witnesses, or --archive and --cluster to work offline")
	}
	member, err := ProfileFlag{f.Profile}.unconfined(ctx)
	if err != nil {
		return nil, nil, err
	}
	return member.File, member, nil
}

// acrossChanges calls read again if it has met a cluster file that took effect after it began. It must print no result before such an error.
func acrossChanges(ctx context.Context, file *cluster.File, member *cluster.Member, read func(context.Context, *cluster.File, *cluster.Member) error) error {
	for {
		err := read(ctx, file, member)
		if member == nil || !errors.Is(err, verify.ErrUnknownSet) {
			return err
		}
		if member = ask.CatchUp(ctx, member); member.File.Set() <= file.Set() {
			return err
		}
		file = member.File
	}
}

// PeriodFlags is embedded by the commands that can read a part of the log.
type PeriodFlags struct {
	From moment `placeholder:"TIME" help:"Only from this time on: 2027-01-05T09:00:00Z, or 15m for that long ago."`
	To   moment `placeholder:"TIME" help:"Only before this time."`
}

func (f PeriodFlags) ranged() bool { return !f.From.IsZero() || !f.To.IsZero() }

func (f PeriodFlags) check() error {
	if !f.To.IsZero() && !f.From.Before(f.To.Time) {
		return errors.New("--from must be before --to")
	}
	return nil
}

// moment is a time with its zone, or a duration before now.
type moment struct{ time.Time }

func (m *moment) UnmarshalText(text []byte) error {
	if ago, err := time.ParseDuration(string(text)); err == nil {
		m.Time = time.Now().Add(-ago.Abs())
	} else if m.Time.UnmarshalText(text) != nil {
		return fmt.Errorf("%q is neither a time with its zone, such as 2027-01-05T09:00:00Z, nor a duration, such as 15m", text)
	}
	return nil
}
