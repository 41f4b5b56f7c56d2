package sim

import (
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Match picks packets.
type Match func(*Packet) bool

// From matches what one of the nodes sends.
func From(nodes ...*Node) Match {
	return func(p *Packet) bool { return slices.Contains(nodes, p.From) }
}

// To matches what is sent to one of the nodes.
func To(nodes ...*Node) Match { return func(p *Packet) bool { return slices.Contains(nodes, p.To) } }

// Is matches a type of message, as in Is[*wire.Echo].
func Is[M wire.Message](p *Packet) bool {
	_, ok := p.Message.(M)
	return ok
}

// IsBatch matches both halves of a batch. Is[*wire.Proposed] matches only the first, and Is[*wire.Batch] only the second.
func IsBatch(p *Packet) bool { return Is[*wire.Proposed](p) || Is[*wire.Batch](p) }

// Header returns what a packet that IsBatch has of the batch's header.
func (p *Packet) Header() wire.Header {
	if b, ok := p.Message.(*wire.Batch); ok {
		return b.Header
	}
	return p.Message.(*wire.Proposed).Proposal.Header()
}

// Rule stops packets as they are sent. The oldest rule that matches decides.
type Rule struct {
	// Held is what a rule made by Hold has stopped.
	Held []*Packet

	w     *World
	match Match
	keep  bool
	over  bool
}

func (w *World) rule(keep bool, all []Match) *Rule {
	r := &Rule{w: w, keep: keep, match: func(p *Packet) bool {
		return !slices.ContainsFunc(all, func(m Match) bool { return !m(p) })
	}}
	w.network.rules = append(w.network.rules, r)
	return r
}

// Drop loses the packets that satisfy all the matches.
func (w *World) Drop(all ...Match) *Rule { return w.rule(false, all) }

// Hold keeps back the packets that satisfy all the matches.
func (w *World) Hold(all ...Match) *Rule { return w.rule(true, all) }

// Tap shows f every packet that no older rule stops, but for the nonsense that spies send.
func (w *World) Tap(f func(*Packet)) *Rule {
	return w.Drop(func(p *Packet) bool {
		if p.From.Index != spyNumber {
			f(p)
		}
		return false
	})
}

// Isolate drops all that passes between the nodes and the rest.
func (w *World) Isolate(nodes ...*Node) *Rule {
	w.logf("%v cut off", nodes)
	return w.Drop(func(p *Packet) bool { return slices.Contains(nodes, p.From) != slices.Contains(nodes, p.To) })
}

// Remove ends the rule. What it holds stays in Held.
func (r *Rule) Remove() {
	r.over = true
	r.w.network.rules = slices.DeleteFunc(slices.Clone(r.w.network.rules), func(other *Rule) bool { return other == r })
}

// Release ends the rule and delivers what it holds, in order.
func (r *Rule) Release() {
	r.Remove()
	for _, p := range r.Held {
		r.w.Deliver(p)
	}
	r.Held = nil
}

// describe is a message's line in a trace.
func describe(m wire.Message) string {
	header := func(h *wire.Header) string { return fmt.Sprintf("%d.%d", h.Epoch, h.Index) }
	switch m := m.(type) {
	case *wire.Status:
		return fmt.Sprintf("Status %v promise %d tip %d.%d pre-vote %v asks %v", m.Standing, m.Promise, m.Tip.Epoch, m.Tip.Index, m.PreVote != nil, m.Asks)
	case *wire.Offer:
		return fmt.Sprintf("Offer tip %d.%d", m.Tip.Epoch, m.Tip.Index)
	case *wire.ViewChange:
		return fmt.Sprintf("ViewChange %d tip %d.%d good %v roll %x", m.Epoch, m.Tip.Epoch, m.Tip.Index, m.Good, m.Roll)
	case *wire.Batch:
		return "Batch " + header(&m.Header)
	case *wire.Proposed:
		return "Proposed " + header(new(m.Proposal.Header()))
	case *wire.Completion:
		return "Completion " + header(&m.Header)
	case *wire.Echo:
		return "Echo " + header(new(m.Header()))
	case *wire.Countersigned:
		return fmt.Sprintf("Countersigned %d in %d", m.Index, m.Epoch)
	case *wire.Frame:
		return fmt.Sprintf("Frame %d of %v, %d bytes", m.Number, m.Session, len(m.Ops))
	case *wire.Relay:
		return fmt.Sprintf("Relay of %v, %d frames", m.Session, len(m.Frames))
	case *wire.Delivery:
		return fmt.Sprintf("Delivery %s, %d parts, %d signers", header(&m.Header), len(m.Parts), len(m.Certificate.Signers))
	case *wire.Fetched:
		return fmt.Sprintf("Fetched %d from %d, first %d, checkpoint %d", len(m.Batches), m.From, m.First, m.Checkpoint)
	case *wire.Notice:
		return fmt.Sprintf("Notice %v", m.Silent)
	case *wire.Skipped, *wire.Lead, *wire.Hello, *wire.Fetch, *wire.FetchChunk:
		return fmt.Sprintf("%T%+v", m, m)
	}
	return fmt.Sprintf("%T", m)
}
