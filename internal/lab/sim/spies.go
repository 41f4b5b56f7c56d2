package sim

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has altered clients with limited keys, which send nodes every kind of message, and the check that no honest node tells them a secret.

// secret starts the names, values and ids that no confined key may see. Its length is a multiple of three, so base64 keeps it whole.
const secret = "SECRET"

// SecretName is that of a record outside OwnPrefix.
func SecretName(n int) string { return fmt.Sprint(secret, n) }

// WriteSecrets commits to a secret record and one under OwnPrefix together, with a secret id.
func (c *Client) WriteSecrets(n int, then func()) {
	id := fmt.Sprint(wire.OncePrefix, "id", secret, int64(c.w.now))
	call := c.Acquire(Exclusive(id), Exclusive(SecretName(n)), Exclusive(fmt.Sprint(OwnPrefix, "shared", n)))
	call.Changed = func() {
		if call.Ended {
			then()
		} else if !call.Lost {
			c.w.After(c.w.upTo(50*time.Millisecond), func() { call.Commit("", secret, "open") })
		}
	}
}

// Spies are a reader, a worker and a gateway that are confined to OwnPrefix, and an operator whose certificate has long expired.
type Spies struct {
	// OwnNames counts the answers that have shown one of them a name that it may see, and Refusals those that were refused for its rights.
	OwnNames, Refusals int

	w     *World
	nodes []*Node
	// overheard has the last message of each kind, but for frames, that another client or a gateway has sent. No real spy would know as much.
	overheard map[byte]wire.Message
}

// spyNumber is the Index of every spy, and of no other node.
const spyNumber = 1 << 12

// AddSpies starts them, and from then on fails the World if any confined or expired key is sent a secret by a node that does not lie.
func (w *World) AddSpies() *Spies {
	s := &Spies{w: w, overheard: map[byte]wire.Message{}}
	for _, role := range []cluster.Role{cluster.Reader, cluster.Worker, cluster.Gateway, cluster.Operator} {
		rights := OwnRights(role, 0)
		if role == cluster.Operator {
			rights, _ = cluster.NewRights(nil, nil, 1)
		}
		n := w.newNode(fmt.Sprint("spy-", role), w.Limited(role, spyNumber, rights), spyNumber)
		var starts []func(core.Env) core.Core
		for shard := range uint16(w.Shards) {
			starts = append(starts, func(env core.Env) core.Core { return &spy{Spies: s, node: n, env: env, shard: shard} })
		}
		n.run(starts)
		s.nodes = append(s.nodes, n)
	}
	w.Tap(s.watch)
	return s
}

// Stop ends the spies, but not the check.
func (s *Spies) Stop() {
	for _, n := range s.nodes {
		n.Kill()
	}
}

func (s *Spies) watch(p *Packet) {
	if _, frame := p.sent.(*wire.Frame); !frame && p.From.role().IsClient() && !p.To.role().May(cluster.Reader) && p.From.Load == nil && !slices.Contains(s.nodes, p.From) {
		s.overheard[p.encoded[0]] = p.sent
	}
	s.checkAllowed(p)
	rights := p.To.Member.Credential.Rights
	if rights.ReadsAll() && !rights.ExpiredAt(1) || p.From.Load != nil {
		return
	}
	shows := func(text string) bool {
		return bytes.Contains(p.encoded, []byte(text)) || bytes.Contains(p.encoded, base64.StdEncoding.AppendEncode(nil, []byte(text)))
	}
	switch r, _ := p.Message.(*wire.Response); {
	case r != nil && strings.HasPrefix(r.Problem, access.NotAllowed): // which repeats what was asked for
		s.Refusals++
	case shows(secret), rights.ExpiredAt(1) && shows(OwnPrefix+"sh"):
		s.w.Failf("leak: %s has sent %s a %T: %.300q", p.From, p.To, p.Message, p.encoded)
	case shows(OwnPrefix + "sh"):
		s.OwnNames++
	}
}

// checkAllowed fails the World if an honest session or gateway sends a node anything that one with prefixes could not.
func (s *Spies) checkAllowed(p *Packet) {
	if !p.From.role().IsClient() || p.To.role().May(cluster.Reader) || p.From.Load != nil || slices.Contains(s.nodes, p.From) {
		return
	}
	if err := access.Check(s.nodes[0].Member.Credential.Rights, p.sent, 0); err != nil {
		s.w.Failf("%s has sent a %T, which package access would refuse to a confined key", p.From, p.sent)
	}
}

type spy struct {
	*Spies
	node  *Node
	env   core.Env
	shard uint16
	set   uint32
	due   time.Duration
}

func (*spy) Receive(core.Peer, wire.Message) {}
func (*spy) Disconnected(core.Peer)          {}

func (s *spy) Step() time.Duration {
	if now := s.env.Now(); now >= s.due {
		s.env.Send(s.someNode(), s.someMessage())
		s.due = now + 20*time.Millisecond
	}
	return s.due
}

func (s *spy) someNode() core.Peer {
	file, rng := s.w.FileOf(s.shard), s.w.rng
	if file.Set() != s.set {
		s.set = file.Set()
		s.env.SetRoster(core.NewRoster(file, s.shard, s.node.key()))
	}
	switch rng.IntN(8) {
	case 0, 1:
		return core.Coordinator(rng.IntN(len(file.Coordinators)))
	case 2:
		if len(s.w.Gateways) > 0 && !s.node.isGateway() {
			return core.Gateway(rng.IntN(len(s.w.Gateways)))
		}
	}
	return core.Witness(rng.IntN(len(file.Shards[s.shard].Witnesses)))
}

func (s *spy) someMessage() wire.Message {
	questions, rng := s.questions(), s.w.rng
	if rng.IntN(2) == 0 {
		return questions[rng.IntN(len(questions))]
	}
	for blank := rng.IntN(4) == 0 || len(s.overheard) == 0; ; {
		tag := byte(rng.IntN(128))
		if m := s.overheard[tag]; m != nil && !blank {
			return m
		} else if m := blankMessage(tag); m != nil && blank {
			return m
		}
	}
}

// blankMessage returns the message with a tag whose fields are all zero, if there is one. So the spies try each new kind without being told.
func blankMessage(tag byte) wire.Message {
	for encoded := []byte{tag}; len(encoded) < 100; encoded = append(encoded, 0) {
		if m, err := wire.Decode(encoded); err == nil {
			return m
		}
	}
	return nil
}

// questions would each get an unconfined operator some secret, or lead to one.
func (s *spy) questions() []wire.Message {
	rng, at := s.w.rng, s.w.Certified(s.shard)
	prefixes := []string{"", "o", OwnPrefix, OwnPrefix, secret, SecretName(rng.IntN(8)), wire.OncePrefix, feed.Readable}
	prefix := prefixes[rng.IntN(len(prefixes))]
	names := wire.NamesWanted{Prefix: []byte(prefix), Certified: at}
	query := func(topic string, argument codec.Format) wire.Message {
		return &wire.Query{Topic: topic, Argument: codec.Append(nil, argument)}
	}
	var after feed.Mark
	if chain := s.w.audit.shards[s.shard].chain; len(chain) > 30 {
		after = feed.MarkOf(uint64(len(chain)-30), chain[len(chain)-31])
	}
	return []wire.Message{
		&wire.Query{Topic: "status"}, &wire.Query{Topic: "members"}, &wire.Query{Topic: "evidence"}, &wire.Query{Topic: "locks"},
		&wire.Query{Topic: "session", Argument: fmt.Appendf(nil, "%x", rng.IntN(16))},
		query("find", &listing.Search{Text: prefix}), query("lock", &listing.QueuePage{Name: prefix}),
		query(wire.NamesTopic, &names), query(wire.PinsTopic, &wire.PinsWanted{NamesWanted: names}),
		&wire.FetchChanges{Kind: wire.FirstPage, After: wire.ShortPosition(after), Prefix: []byte(prefix)},
		&wire.Fetch{From: after.Batch + 1},
	}
}
