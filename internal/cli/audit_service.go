package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// unserved goes by the statements of service that the archive and the witnesses have. An audit stands without the latter.
func (c *auditCommand) unserved(ctx context.Context, file *cluster.File, member *cluster.Member, report *audit.Report) (*int64, error) {
	if member != nil {
		file = member.Newest().File // the pass may have crossed a change
	}
	all := service.Collection{}
	if c.Archive != "" {
		kept, err := archive.Open(c.Archive, file)
		if err == nil {
			all, err = kept.Statements()
		}
		if err != nil {
			return nil, err
		}
	}
	if member != nil {
		if err := addStatements(context.WithoutCancel(ctx), all, member); err != nil { // an audit that follows ends with its context
			fmt.Fprintln(os.Stderr, "lockledger: some unserved seconds may be missing:", err)
		}
		file = member.Newest().File
	}
	return new(report.Unserved(service.Judge(file, all.Sorted()), c.From.Time, c.To.Time)), nil
}

func printUnserved(seconds *int64) {
	if seconds != nil && *seconds > 0 {
		fmt.Fprintf(stdout, "UNSERVED: %d seconds in which the witnesses were ready and no coordinator served. `lockledger claim` lists them.\n", *seconds)
	}
}

// addStatements asks the witnesses of every shard.
func addStatements(ctx context.Context, to service.Collection, member *cluster.Member) (failure error) {
	for shard := range uint16(len(member.File.Shards)) {
		witnesses := follow.Connect(member, shard)
		statements, err := witnesses.Statements(ctx)
		witnesses.Close()
		for _, s := range statements {
			to.Add(s)
		}
		failure = errors.Join(failure, err)
	}
	return failure
}
