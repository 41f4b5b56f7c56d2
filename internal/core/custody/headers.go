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

type headerList []wire.Header

func (l *headerList) Code(c *codec.Coder) { codec.List(c, (*[]wire.Header)(l), (*wire.Header).Code) }

// loadHeaders reports whether something in the store is such a list. A crash may have left two.
func (k *Keeper) loadHeaders(stored []byte) bool {
	encoded, is := bytes.CutPrefix(stored, []byte(headersMagic))
	if is {
		k.headerLists = append(k.headerLists, stored)
		var list headerList
		if codec.Decode(encoded, &list) == nil {
			k.headers = append(k.headers, list...)
		}
	}
	return is
}

// Headers returns those that were saved before the start, oldest first.
func (k *Keeper) Headers() []wire.Header { return k.headers }

// SaveHeaders replaces the saved headers, and then calls done. One call runs at a time.
func (k *Keeper) SaveHeaders(headers []wire.Header, done func()) {
	encoded := codec.Append([]byte(headersMagic), (*headerList)(&headers))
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
