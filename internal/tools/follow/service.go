package follow

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Statements returns the witnesses' statements of service, checked. It leaves out
// those that cannot have grown since the last call. It fails only if no witness answers.
func (w *Witnesses) Statements(ctx context.Context) ([]*service.Statement, error) {
	if w.member.In(w.shard).File.Set() != w.member.File.Set() {
		w.CatchUp(ctx)
	}
	answers, err := poll(ctx, w, always, w.statementsOf)
	return slices.Concat(answers...), err
}

func (w *Witnesses) statementsOf(ctx context.Context, n int) (all []*service.Statement, _ error) {
	l := &w.links[n]
	var encoded [][]byte
	if err := l.Query(ctx, wire.Query{Topic: service.Topic, Argument: strconv.AppendInt(nil, l.stated, 10)}, &encoded); err != nil {
		return nil, fmt.Errorf("%s: %w", w.name(n), err)
	}
	for _, b := range encoded {
		s := new(service.Statement)
		err := codec.Decode(b, s)
		if err == nil {
			err = s.Check(w.member.File)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", w.name(n), err)
		}
		all = append(all, s)
	}
	if len(all) > 0 {
		l.stated = all[len(all)-1].Begun
	}
	return all, nil
}
