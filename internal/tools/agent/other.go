package agent

import (
	"context"
	"fmt"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

// This file has the calls that are too rare to need messages of their own on the stream. Those that it can make change nothing.

const namesPerPage = 1000

// other is such a call, in the messages of agent.proto.
type other struct {
	name    string
	request proto.Message
	reply   proto.Message
	asJSON  bool
	rights  *cluster.Rights // of a caller on the network
}

func (c *call) parseOther() error {
	c.other = &other{name: c.Text, asJSON: true}
	switch c.Text {
	case "List":
		c.other.request = new(agentpb.ListRequest)
	case "Changes":
		c.other.request = new(agentpb.ChangesRequest)
	case "WatchRecord":
		c.other.request = new(agentpb.WatchRecordRequest)
	case "Statement":
		c.other.request = new(agentpb.StatementRequest)
	case "Job":
		c.other.request = new(agentpb.JobRequest)
	default:
		c.other = nil
		return fmt.Errorf("%w as %.100q; Other takes List, Changes, WatchRecord, Statement and Job", agentlink.ErrNoCall, c.Text)
	}
	_ = strictJSON("").Unmarshal(c.JSON, c.other.request) // it leaves any error in the message
	return undecoded(c.other.request)
}

func (o *other) run(ctx context.Context, c *call) (err error) {
	switch a := c.table.agent; r := o.request.(type) {
	case *agentpb.ListRequest:
		o.reply, err = a.page(ctx, r)
	case *agentpb.ChangesRequest:
		var page *agentpb.ChangesResponse
		if page, err = a.pageOfChanges(ctx, r); err == nil && o.rights != nil {
			hideIDs(page, o.rights)
		}
		o.reply = page
	case *agentpb.WatchRecordRequest:
		o.reply, err = a.nextValue(ctx, r)
	case *agentpb.StatementRequest:
		o.reply, err = a.pageOfStatement(ctx, r, o.rights)
	case *agentpb.BatchRequest:
		o.reply, err = runBatch(ctx, c.client, r)
	case *agentpb.JobRequest:
		o.reply, err = a.jobOf(ctx, r, o.rights)
	}
	if err == nil && o.asJSON {
		c.proof, err = strictJSON("").Marshal(o.reply)
	}
	return err
}

func (a *Agent) page(ctx context.Context, r *agentpb.ListRequest) (*agentpb.ListResponse, error) {
	page, last := new(agentpb.ListResponse), ""
	for name, err := range a.sessions.usual.ListAfter(ctx, r.Prefix, string(r.After)) {
		switch {
		case err != nil:
			return nil, err
		case len(page.Names)+len(page.BinaryNames) == namesPerPage:
			page.Next = []byte(last)
			return page, nil
		case utf8.ValidString(name):
			page.Names = append(page.Names, name)
		default:
			page.BinaryNames = append(page.BinaryNames, []byte(name))
		}
		last = name
	}
	return page, nil
}

// method names a call as agent.proto does. An unknown one has no name.
func (c *call) method() string {
	switch {
	case c.Kind == stream.Other && c.other != nil:
		return c.other.name
	case c.Kind == stream.Other || !c.Kind.IsCall():
		return ""
	}
	return c.Kind.String()
}
