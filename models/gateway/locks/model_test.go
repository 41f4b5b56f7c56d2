package locks

import (
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

func liar(frames, forgeries uint8) explore.Model[state] {
	return scene{frames: frames, forgeries: forgeries}.model
}

func stranger(frames uint8) explore.Model[state] {
	return scene{stranger: true, frames: frames, forgeries: 1}.model
}

func TestPromisesHold(t *testing.T) {
	const event = "a write is acknowledged"
	explore.Holds(t, "the named gateway lies: 1 frame and 2 forgeries", liar(1, 2), event)
	explore.Holds(t, "another gateway lies: 2 frames", stranger(2), event)
	if explore.Large() {
		explore.Holds(t, "the named gateway lies: 3 frames and 2 forgeries", liar(3, 2), event)
		explore.Holds(t, "another gateway lies: 4 frames", stranger(4), event)
	}
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	explore.Needs(t, latched, liar(1, 1), oneHolder)
	explore.Needs(t, ownSecret, liar(3, 1), oneHolder)
	explore.Needs(t, hasNonce, liar(2, 1), fresh)
	explore.Needs(t, fewVerbs, liar(1, 1), ownWrites)
	explore.Needs(t, risingOps, liar(1, 2), oneHolder)
	explore.Needs(t, checksDigest, liar(1, 2), oneHolder)
	explore.Needs(t, onlyHints, liar(2, 0), oneHolder)
	explore.Needs(t, respiteMAC, liar(1, 0), oneHolder)
	explore.Needs(t, freshPleas, liar(1, 0), expires)
	explore.Needs(t, signsOften, liar(1, 1), expires)
	explore.Needs(t, wholeFrames, liar(2, 1), noBlame)
	explore.Needs(t, blamesGate, liar(1, 1), noBlame)
	explore.Needs(t, namedOnly, stranger(1), ownFrames)
	explore.Needs(t, uniqueSeats, stranger(1), ownFrames)
	explore.Needs(t, frameNumbers, stranger(1), writtenOnce)
}

func TestLimits(t *testing.T) {
	explore.Limit(t, "the named gateway can end a session", scene{frames: 1, forgeries: 1, strict: true}.model, ownFrames)
}
