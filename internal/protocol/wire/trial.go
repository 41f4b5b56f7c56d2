package wire

import (
	"github.com/lockledger/lockledger/internal/base/build"
	"github.com/lockledger/lockledger/internal/base/codec"
)

// A Trial is a change that only a build with the tag next has. There is one of each kind that
// a release may make, so that `drill upgrade` has something to roll. Other builds compile them away.
type Trial string

// The trials.
const (
	TrialBatch      Trial = "batch"      // each batch's tree has one more leaf
	TrialMessage    Trial = "message"    // witnesses send a Tried to the coordinators
	TrialOperation  Trial = "operation"  // clients give a peek a deadline
	TrialCheckpoint Trial = "checkpoint" // a checkpoint has one more item
)

// ungated names a trial that ignores the cluster file, as a careless change would. The linker sets it, in the builds that must fail the drill.
var ungated string

// In reports whether the given rules have the trial.
func (t Trial) In(rules uint16) bool {
	return build.Ahead > 0 && (rules == Rules || string(t) == ungated)
}

// takesTrial reports whether the verb has the form of TrialOperation. The rules always check that, so only a client can be careless.
func (v Verb) takesTrial() bool { return build.Ahead > 0 && v == Peek }

// Tried is a message that no release can read.
type Tried struct{}

// Code implements codec.Format.
func (*Tried) Code(*codec.Coder) {}

func withTrial(messages []Message) []Message {
	if build.Ahead > 0 {
		return append(messages, (*Tried)(nil))
	}
	return messages
}
