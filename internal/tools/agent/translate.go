package agent

import (
	"fmt"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

// This file translates between the fields of agent.proto and the stream's.

func flag(o stream.Option, set bool) stream.Option {
	if set {
		return o
	}
	return 0
}

func appendLocks(locks []stream.Lock, mode lock.Mode, names []string) []stream.Lock {
	for _, name := range names {
		locks = append(locks, stream.Lock{Mode: mode, Name: name})
	}
	return locks
}

// idsOf returns a request's id with its date, if it has one.
func idsOf(once *string, issued *timestamppb.Timestamp) ([]stream.ID, error) {
	switch {
	case once == nil && issued == nil:
		return nil, nil
	case issued == nil:
		return []stream.ID{{Name: *once}}, nil
	case once == nil:
		return nil, fmt.Errorf("%w: issued goes with a once id", lockledger.ErrInvalid)
	case !issued.IsValid():
		return nil, fmt.Errorf("%w: issued is no time: %d seconds and %d nanoseconds", lockledger.ErrInvalid, issued.Seconds, issued.Nanos)
	}
	// A date that does not fit becomes one that the client refuses too, and never zero, which is none.
	return []stream.ID{{Name: *once, Issued: max(int64(issued.AsTime().Sub(time.Unix(0, 0))), 1)}}, nil
}

// bytesOrText is never nil, which would delete.
func bytesOrText(bytes []byte, text string) []byte {
	if len(bytes) > 0 {
		return bytes
	}
	return append([]byte{}, text...)
}

func writesOf(writes []*agentpb.Write) ([]stream.Change, error) {
	changes := make([]stream.Change, len(writes))
	for i, w := range writes {
		changes[i] = stream.Change{Action: stream.Put, Name: w.Name}
		if _, deletes := w.Value.(*agentpb.Write_Delete); w.Value == nil || deletes != w.GetDelete() {
			return nil, fmt.Errorf("%w: the write to %.300q has neither text nor bytes, and does not delete", lockledger.ErrInvalid, w.Name)
		} else if !deletes {
			changes[i].Value = bytesOrText(w.GetBytes(), w.GetText())
		}
	}
	return changes, nil
}

func changesOf(given []*agentpb.Change) ([]stream.Change, error) {
	changes := make([]stream.Change, len(given))
	for i, c := range given {
		k := &changes[i]
		*k = stream.Change{Action: stream.Put, Name: c.Name, Floor: c.GetAtLeast(), Version: c.GetIfVersion()}
		switch action := c.Action.(type) {
		case *agentpb.Change_Add:
			k.Action, k.Amount = stream.Add, action.Add
		case *agentpb.Change_Bytes, *agentpb.Change_Text:
			k.Value = bytesOrText(c.GetBytes(), c.GetText())
		default:
			if !c.GetDelete() {
				return nil, fmt.Errorf("%w: the change to %.300q needs one of add, text, bytes and delete", lockledger.ErrInvalid, c.Name)
			}
		}
		if c.AtLeast != nil {
			k.Conditions |= stream.AtLeast
		}
		if c.IfVersion != nil {
			k.Conditions |= stream.IfVersion
		}
		if c.IfExists != nil && !*c.IfExists {
			return nil, fmt.Errorf("%w: ifExists is false for %.300q; give ifVersion 0 to write only a new record, or leave it out for no condition", lockledger.ErrInvalid, c.Name)
		} else if c.IfExists != nil {
			k.Conditions |= stream.IfExists
		}
	}
	return changes, nil
}

func recordsOf(c *call, answer *stream.Answer, text bool) map[string]*agentpb.Record {
	all := make(map[string]*agentpb.Record, len(answer.Records))
	for i, r := range answer.Records {
		all[c.name(i)] = record(r, text)
	}
	return all
}

func record(from stream.Record, text bool) *agentpb.Record {
	r := &agentpb.Record{Version: from.Version, Token: from.Token}
	switch {
	case from.Value == nil:
	case text && utf8.Valid(from.Value):
		r.Value = &agentpb.Record_Text{Text: string(from.Value)}
	default:
		r.Value = &agentpb.Record_Bytes{Bytes: from.Value}
	}
	return r
}
