// This asks the two questions that List asks, but about the other places in a pin too.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	member := rig.Must(profiles.LoadMember(os.Args[1]))
	if os.Args[2] == "tags" { // one for each shard
		var tags [2]string
		for n := range 64 {
			tag := fmt.Sprint("t", n)
			tags[member.File.ShardOf([]byte("{"+tag+"}"))] = tag
		}
		fmt.Println(tags[0], tags[1])
		return
	}
	query := func(link *ask.Link, topic string, argument codec.Format) (page wire.Pins) {
		if err := link.Query(context.Background(), wire.Query{Topic: topic, Argument: codec.Append(nil, argument)}, &page); err != nil {
			fmt.Println("refused:", err)
			os.Exit(0)
		}
		return page
	}
	home, away := ask.To(member, 0, core.Witness(0), time.Second), ask.To(member, 1, core.Witness(0), time.Second)
	var pins []wire.PinnedRecord
	for len(pins) == 0 {
		pins = query(away, wire.PinsTopic, &wire.PinsWanted{NamesWanted: wire.NamesWanted{Prefix: []byte("bank-7/")}}).Pins
	}
	var guesses wire.DecidedWanted
	for claim := range uint16(8) {
		for _, hasValue := range []bool{false, true} {
			if guess := pins[0]; claim != guess.Claim {
				guess.Claim, guess.HasValue = claim, hasValue
				guesses.Pins = append(guesses.Pins, guess)
			}
		}
	}
	query(home, wire.DecidedTopic, &guesses)
	fmt.Println("pinned")
	for end := time.Now().Add(1500 * time.Millisecond); time.Now().Before(end); {
		for _, hit := range query(home, wire.DecidedTopic, &guesses).Pins {
			fmt.Println(map[bool]string{false: "made", true: "deleted"}[hit.HasValue])
			return
		}
	}
	fmt.Println("nothing")
}
