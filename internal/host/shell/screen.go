package shell

import (
	"errors"
	"sync"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A larger lot makes a frame's check little cheaper, and would keep other links waiting.
const framesPerScreening = 64

var screened = sync.Pool{New: func() any { return new([framesPerScreening]wire.Frame) }}

var errScreened = errors.New("it sent a frame that no enrolled worker signed for this shard")

// screen checks the clients' frames in a lot, if the core wants that. A frame that fails ends its link, and the core gets no more of that link's lot.
func (l *Loop) screen(lot []letter) {
	by, wanted := l.core.(core.Screener)
	if !wanted {
		return
	}
	copies := screened.Get().(*[framesPerScreening]wire.Frame) //nolint:forcetypeassert // New makes them
	defer screened.Put(copies)
	frames := copies[:0]
	var room [framesPerScreening]int
	places := room[:0]
	for i := range lot {
		if f, ok := lot[i].message.(*wire.Frame); ok && lot[i].from.peer.Role.IsClient() {
			frames, places = append(frames, *f), append(places, i)
		}
		if len(frames) == 0 || len(frames) < framesPerScreening && i < len(lot)-1 {
			continue
		}
		l.screenings <- struct{}{}
		passed := by.Screen(frames)
		<-l.screenings
		for n, place := range places {
			if !passed[n] && lot[place].message != nil {
				l.dropForger(lot[place:])
			}
		}
		clear(frames)
		frames, places = frames[:0], places[:0]
	}
}

// dropForger ends the link of the first letter, and empties its letters.
func (l *Loop) dropForger(letters []letter) {
	k := letters[0].from
	l.log.Warn("hung up on a client", "key", k.peer.Key, "err", errScreened)
	k.cancel(errScreened)
	for i := range letters {
		if letters[i].from == k {
			letters[i].message = nil
		}
	}
}
