package across

import (
	"fmt"
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

const quick, repeat = "a transfer is saved in two rounds", "a repeat is told the outcome"

func TestPromisesHold(t *testing.T) {
	everyID(t, "two at once", 1, []kind{atOnce, atOnce}, quick, repeat, "a transfer is saved by its second pin")
	everyID(t, "one at once and one in order", 1, []kind{atOnce, inOrder}, quick, repeat)
	everyID(t, "a call-off", 2, []kind{atOnce, callOff}, quick, repeat)
	everyID(t, "an early commit", 2, []kind{atOnce, early}, quick)
	if explore.Large() {
		everyID(t, "two at once and a call-off", 2, []kind{atOnce, atOnce, callOff}, quick, repeat)
		everyID(t, "both kinds and an early commit", 2, []kind{atOnce, inOrder, early}, quick, repeat)
	}
}

func everyID(t *testing.T, name string, mishaps uint8, kinds []kind, events ...string) {
	for shard := range 2 {
		for _, dated := range []bool{false, true} {
			explore.Holds(t, fmt.Sprintf("%s, id in shard %d, dated %v", name, shard, dated), scene{kinds, shard, dated, mishaps}.model, events...)
		}
	}
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	with := func(kinds ...kind) explore.Model[state] { return scene{kinds, 1, true, 1}.model }
	explore.Needs(t, sessionFirst, with(atOnce), whole)
	explore.Needs(t, barsUnmade, with(atOnce), whole)
	explore.Needs(t, yields, with(atOnce, inOrder), explore.Progress)
	explore.Needs(t, newPin, with(atOnce, inOrder), whole)
	explore.Needs(t, judgedAgain, with(atOnce, inOrder), paidOnce)
	explore.Needs(t, barsOnePin, with(atOnce), unspoiled)
	explore.Needs(t, pinsDefer, with(atOnce, callOff), final)
	explore.Needs(t, certified, with(atOnce), whole)
	explore.Needs(t, earlyHolds, with(atOnce, early), freshReads)
}
