package wire

import (
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
)

// This file holds the unsigned messages between servers.

// Standing says how far a witness's disk can be trusted.
type Standing uint8

// The standings.
const (
	Recovering Standing = iota + 1 // its disk may be old, so it countersigns nothing
	Resuming                       // it asks its peers to confirm its marker
	Good
)

func (s Standing) String() string {
	if s < Recovering || s > Good {
		return "unknown"
	}
	return [...]string{"recovering", "resuming", "good"}[s-1]
}

// Status is what a witness repeats to each peer and coordinator.
type Status struct {
	Run      Run
	Standing Standing
	Promise  Epoch
	Leader   Leader // whom its view change names
	Tip      Position
	PreVote  *Leader // set while it pre-votes to leave its epoch: who should lead next
	Asks     bool    // it needs a new epoch to take part again
	Emptied  bool    // as in a ViewChange
	Saving   bool    // it is writing a checkpoint
	Sending  bool    // a large frame has yet to leave it for the leader
	Nonce    uint64  // while resuming, what peers must answer
	Wall     int64   // its time of day, in Unix nanoseconds
	// Horizon, unless it is zero, is the send time after which a frame may be too late to pass a write that waits at the witness.
	Horizon int64

	// The rest concerns the witness that receives this.
	YourRun   Run    // as the sender's roll has it
	Challenge uint64 // to be repeated in Answer; to a coordinator, it is the time by the sender's clock
	Answer    uint64
	YourNonce uint64 // the last heard
	Confirmed bool   // whether the sender vouches for the run that came with YourNonce
	// YourProgress is set while the receiver is resuming: the last that was heard of it in good standing.
	YourProgress *Progress

	// Unchecked is for a witness: of all the batches that the sender has stored, only
	// those at these indexes may have frames whose signatures no witness has checked.
	Unchecked []uint64

	Spare   bool // to a coordinator: enough others follow the shard
	Relief  bool // to a coordinator: another could take over at once
	Revoked bool // to a coordinator: the log revokes its key, so it is given no more of that

	Room Room
}

// Code implements codec.Format.
func (s *Status) Code(c *codec.Coder) {
	codec.U64(c, &s.Run)
	codec.U8(c, &s.Standing)
	codec.U64(c, &s.Promise)
	s.Leader.Code(c)
	s.Tip.Code(c)
	codec.Optional(c, &s.PreVote, (*Leader).Code)
	c.Bool(&s.Asks)
	c.Bool(&s.Emptied)
	c.Bool(&s.Saving)
	c.Bool(&s.Sending)
	codec.U64(c, &s.Nonce)
	codec.U64(c, &s.Wall)
	codec.U64(c, &s.Horizon)
	codec.U64(c, &s.YourRun)
	codec.U64(c, &s.Challenge)
	codec.U64(c, &s.Answer)
	codec.U64(c, &s.YourNonce)
	c.Bool(&s.Confirmed)
	codec.Optional(c, &s.YourProgress, (*Progress).Code)
	codec.U64s(c, &s.Unchecked)
	c.Bool(&s.Spare)
	c.Bool(&s.Relief)
	c.Bool(&s.Revoked)
	// Left out while all is well, so that nodes without it can be replaced one by one.
	if c.Reading() && len(c.Rest()) > 0 || s.Room != (Room{}) {
		c.Bool(&s.Room.Short)
		c.Bool(&s.Room.Unheeded)
		c.Bool(&s.Room.OfMemory)
		c.Require(s.Room != Room{}, "nothing to say about room")
	}
}

// Room is what a witness tells its peers about its memory and disk.
type Room struct {
	Short    bool // it should take no more data
	OfMemory bool // it is short of that
	Unheeded bool // it has long been giving the leader a RoomNotice
}

// Progress is what a witness has saved.
type Progress struct {
	Promise Epoch
	Tip     Position
}

// Code implements codec.Format.
func (p *Progress) Code(c *codec.Coder) {
	codec.U64(c, &p.Promise)
	p.Tip.Code(c)
}

// Silences tells a witness for how long a peer has timed the sessions that are missing renewals. Nodes of rules 1 cannot read it.
type Silences struct{ List []Silence }

// Silence has lasted at least so long, by witnesses' clocks.
type Silence struct {
	Silent
	Lasted time.Duration
}

// Code implements codec.Format.
func (m *Silences) Code(c *codec.Coder) {
	codec.List(c, &m.List, func(s *Silence, c *codec.Coder) {
		s.Session.Code(c)
		codec.U64(c, &s.Renewed)
		codec.U64(c, &s.Lasted)
	})
}

// Offer is what a coordinator repeats to each witness.
type Offer struct {
	Boot Run
	Tip  Position
	// Elected is the last epoch for which it has had enough view changes.
	Elected Epoch
	// Answer is the Challenge of the witness's last status, plus the nanoseconds since that came. It is zero without SlowLeadersRelieved.
	Answer uint64
	// Late is how late its host has lately woken it, on average. It comes only with an Answer.
	Late time.Duration
}

// Code implements codec.Format.
func (o *Offer) Code(c *codec.Coder) {
	codec.U64(c, &o.Boot)
	o.Tip.Code(c)
	codec.U64(c, &o.Elected)
	if c.Reading() && len(c.Rest()) > 0 || o.Answer != 0 {
		codec.U64(c, &o.Answer)
		codec.U64(c, &o.Late)
		c.Require(o.Answer != 0 && o.Late >= 0, "no answer, or a negative time")
	}
}

// Echo tells the other witnesses which proposal the sender was given.
type Echo struct {
	Proposal
	// Shown is the header of the sender's last echo, if that has come. It counts for nothing, but may reveal a fork.
	Shown *Header
	Wall  int64 // as in a Status
}

// Code implements codec.Format.
func (m *Echo) Code(c *codec.Coder) {
	m.Proposal.Code(c)
	codec.Optional(c, &m.Shown, (*Header).Code)
	codec.U64(c, &m.Wall)
}

// Countersigned brings the leader one countersignature.
type Countersigned struct {
	Epoch Epoch
	Index uint64
	Countersignature
	// Offers counts the messages of that kind that the witness has sent in the epoch, so that the leader notices a loss.
	Offers uint64
	// Took is how long the witness has had the batch. The rest of the round was the trip there and back.
	Took time.Duration
}

// Code implements codec.Format.
func (m *Countersigned) Code(c *codec.Coder) {
	codec.U64(c, &m.Epoch)
	codec.U64(c, &m.Index)
	m.Countersignature.Code(c)
	codec.U64(c, &m.Offers)
	codec.U64(c, &m.Took)
}
