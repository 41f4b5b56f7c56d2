package custody

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file saves the headers that are in no log, since each may be half of a fork. They lie
// among the pieces as one list, which each save replaces.

const headersMagic = "lockledger/2/void-headers\n"

type headerList struct {
	headers []wire.Header
	led     uint32 // the first so many are of terms that the log has shown
}

func (l *headerList) Code(c *codec.Coder) {
	codec.List(c, &l.headers, (*wire.Header).Code)
	if !c.Reading() || len(c.Rest()) > 0 { // 0.4.0 wrote no count
		codec.U32(c, &l.led)
	}
	c.Require(uint64(l.led) <= uint64(len(l.headers)), "it counts more headers than it has")
}

// loadHeaders reports whether something in the store is such a list. A crash may have left two.
func (k *Keeper) loadHeaders(stored []byte) bool {
	encoded, is := bytes.CutPrefix(stored, []byte(headersMagic))
	if is {
		k.headerLists = append(k.headerLists, stored)
		var list headerList
		if codec.Decode(encoded, &list) == nil {
			k.void = headerList{slices.Concat(list.headers[:list.led], k.void.headers, list.headers[list.led:]), k.void.led + list.led}
		}
	}
	return is
}

// Headers returns those that were saved before the start.
func (k *Keeper) Headers() (headers []wire.Header, led int) { return k.void.headers, int(k.void.led) }

// SaveHeaders replaces the saved headers, and then calls done. One call runs at a time.
func (k *Keeper) SaveHeaders(headers []wire.Header, led int, done func()) {
	encoded := codec.Append([]byte(headersMagic), &headerList{headers, uint32(led)})
	old := slices.DeleteFunc(k.headerLists, func(b []byte) bool { return bytes.Equal(b, encoded) })
	k.headerLists = [][]byte{encoded}
	var err error
	k.env.Go(func() {
		err = k.Store.SaveEvidence(encoded)
		for i := 0; err == nil && i < len(old); i++ {
			err = k.Store.DeleteEvidence(old[i])
		}
	}, func() {
		if err != nil {
			k.env.Fail(fmt.Errorf("saving headers: %w", err))
			return
		}
		done()
	})
}
