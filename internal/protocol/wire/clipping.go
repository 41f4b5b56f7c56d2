package wire

import (
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// This file has the proof that an agent gives a worker: the items of one call, cut out of the parts that the agent was sent.

// maxLeaves has room for a grant and an end of each record of a request, and for all echoes.
const maxLeaves = 3 * MaxRecords

// Clippings are the proof of one call. They follow one another until the bytes end.
type Clippings []Clipping

// Clipping is some items of one part.
type Clipping struct {
	Place
	Leaves []Leaf
}

// Leaf is an echo, a sight or an entry, with its path to the root of its part's items. Only a grant has its Content.
type Leaf struct {
	Item
	Path CodedPath
}

// CodedPath is a merkle.WidePath as it travels. Most are only climbed once, and need no copy.
type CodedPath []byte

// pathRooms hold paths for a moment.
var pathRooms = sync.Pool{New: func() any { return new([2]merkle.WidePath) }}

func borrowPaths() *[2]merkle.WidePath { return pathRooms.Get().(*[2]merkle.WidePath) } //nolint:forcetypeassert // New makes them

// Coded returns a path as it travels.
func Coded(p merkle.WidePath) CodedPath {
	c := codec.Writer(nil)
	CodeWidePath(&c, &p)
	return c.Rest()
}

// Decode returns the path.
func (p CodedPath) Decode() (path merkle.WidePath) {
	CodeWidePath(new(codec.Reader(p)), &path)
	return path
}

func (p *CodedPath) code(c *codec.Coder) {
	if !c.Reading() {
		c.Fixed(*p)
		return
	}
	room, rest := borrowPaths(), c.Rest()
	defer pathRooms.Put(room)
	codeWidePathIn(c, &room[0])
	*p = rest[:len(rest)-len(c.Rest())]
}

// Root returns where the paths of all its leaves lead, unless they differ. An echo and its entries mostly share a group, which is then hashed once.
func (e *Clipping) Root() (root sig.Hash, same bool) {
	paths := borrowPaths()
	defer pathRooms.Put(paths)
	var groups [2][merkle.Width]sig.Hash
	var last []sig.Hash
	for i := range e.Leaves {
		path, leaf := &paths[i%2], e.Leaves[i].Hash()
		codeWidePathIn(new(codec.Reader(e.Leaves[i].Path)), path)
		group := path.Group(groups[i%2][:0], leaf)
		switch {
		case i == 0:
			root = path.Root(leaf)
		case slices.Equal(group, last) && slices.Equal(path.Above, paths[1-i%2].Above):
		case path.Root(leaf) != root:
			return root, false
		}
		last = group
	}
	return root, true
}

// Hash is where the path starts.
func (l *Leaf) Hash() sig.Hash {
	switch l.Answer {
	case Echoed:
		return new(l.Echo()).Hash()
	case Sighted:
		return new(l.Sight()).Hash()
	}
	return l.Entry.Hash()
}

// Code implements codec.Format.
func (l *Leaf) Code(c *codec.Coder) {
	switch rest := c.Rest(); {
	case c.Reading() && len(rest) > 0 && rest[0] == tagEcho:
		if new(NonceEcho).Code(c); c.Err() == nil {
			l.setOutcome(rest[:echoSize])
		}
	case c.Reading() && len(rest) > 0 && rest[0] == tagSight:
		if new(Sight).Code(c); c.Err() == nil {
			l.setOutcome(rest[:len(rest)-len(c.Rest())])
		}
	case l.Answer == Sighted:
		new(l.Sight()).Code(c)
	case l.Answer == Echoed:
		new(l.Echo()).Code(c)
	default:
		if l.codeEntry(c); l.Kind.Grants() {
			l.Content.Code(c)
		}
	}
	l.Path.code(c)
}

// Code implements codec.Format.
func (all *Clippings) Code(c *codec.Coder) {
	for i, leaves := 0, 0; i < len(*all) || c.Reading() && len(c.Rest()) > 0; i++ {
		if c.Reading() {
			*all = slices.Grow(*all, 1)[:i+1]
			(*all)[i].empty()
		}
		e := &(*all)[i]
		e.Place.Code(c) //nolint:staticcheck // e.Code would read as the whole clipping
		const leastLeaf = echoSize + 6
		codeCount(c, &e.Leaves, maxLeaves-leaves, leastLeaf)
		c.Require(len(e.Leaves) > 0, "a clipping with no item")
		for n := range e.Leaves {
			e.Leaves[n].Code(c)
		}
		leaves += len(e.Leaves)
	}
}

// empty keeps only the room of the leaves, so that a reader can use a list again.
func (e *Clipping) empty() {
	leaves := e.Leaves[:cap(e.Leaves)]
	clear(leaves)
	*e = Clipping{Leaves: leaves[:0]}
}

// Cutter cuts clippings from one part. It has all that they share, so each costs only its own items. Any goroutine may use it.
type Cutter struct {
	place    []byte
	tree     *merkle.Wide
	entries  []*Item  // by position
	outcomes [][]byte // likewise
}

// NewCutter is for the first of parts, which are the last of d. It keeps that part.
func NewCutter(d *Delivery, parts []*Part, opener Opener) *Cutter {
	p, place := parts[0], placeOf(d, parts, opener)
	leaves := p.leaves(nil)
	k := &Cutter{codec.Append(nil, &place), merkle.NewWide(leaves), make([]*Item, 0, len(leaves)), make([][]byte, 0, len(leaves))}
	for entry, outcome := range p.inOrder {
		k.entries, k.outcomes = append(k.entries, entry), append(k.outcomes, outcome)
	}
	return k
}

// Append appends the clipping with the entries and echoes at these positions.
func (k *Cutter) Append(b []byte, positions []int) []byte {
	c := codec.Writer(be.AppendUint16(append(b, k.place...), uint16(len(positions))))
	room := borrowPaths()
	defer pathRooms.Put(room)
	for _, i := range positions {
		var l Leaf
		if k.entries[i] != nil {
			l.Item = *k.entries[i]
		} else {
			l.setOutcome(k.outcomes[i])
		}
		l.Code(&c)
		k.tree.SetPath(&room[0], i)
		CodeWidePath(&c, &room[0])
	}
	return c.Rest()
}
