package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// CutFlags is embedded by the commands that take a cut of all shards.
type CutFlags struct {
	ProfileFlag
	SalvageFlag
}

// SalvageFlag is part of CutFlags.
type SalvageFlag struct {
	Salvage bool `help:"If most witnesses are down, take what the remaining witnesses have. The last acknowledged writes may be missing."`
}

func (f CutFlags) cut(ctx context.Context, member *cluster.Member) (*follow.Cut, error) {
	return f.show(member, func() (*follow.Cut, error) { return follow.TakeCut(ctx, member, f.Salvage) })
}

// show tells the user how the taking of a cut goes.
func (f CutFlags) show(member *cluster.Member, take func() (*follow.Cut, error)) (*follow.Cut, error) {
	start := time.Now()
	stop := showProgress(func() string {
		return fmt.Sprintf("reading from the witnesses, %v", time.Since(start).Round(time.Second))
	})
	cut, err := take()
	stop()
	switch {
	case errors.Is(err, follow.ErrNoMajority) || errors.Is(err, follow.ErrInDoubt):
		return nil, fmt.Errorf("%w\nSee `lockledger status`. If the cluster cannot be brought back, add --salvage", err)
	case err == nil && cut.Salvaged:
		printSalvaged(os.Stderr, cut.Doubts)
		if unheard := cut.Unheard(member.Newest().File); len(unheard) > 0 {
			fmt.Fprintf(os.Stderr, "These witnesses did not answer, and may have more: %s.\n", strings.Join(unheard, ", "))
		}
	}
	if err == nil {
		for _, fault := range cut.Forged {
			fmt.Fprintf(os.Stderr, "%v. The records are sound. Run `lockledger audit` to depose it.\n", fault)
		}
	}
	return cut, err
}

func printSalvaged(out io.Writer, doubts []string) {
	fmt.Fprintln(out, "This is a salvage from a cluster that was down, so the last acknowledged writes may be missing.")
	fmt.Fprintln(out, "It may also have writes that were never acknowledged.")
	for _, doubt := range doubts {
		fmt.Fprintf(out, "HALF A TRANSFER may be missing: %s.\n", doubt)
	}
}
