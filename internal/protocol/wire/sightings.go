package wire

import "github.com/lockledger/lockledger/internal/base/codec"

// Sightings asks a shard's other witnesses when they saw some convictions, or answers that. See AgreedConvictionDates.
type Sightings struct {
	Asks bool
	List []Sighting
}

// Sighting is what one witness knows of a conviction's date.
type Sighting struct {
	Accusation []byte // encoded
	Seen       int64  // in Unix seconds, or zero if it has not seen it
	Stated     bool   // Seen is the date in its statement of service
}

// Code implements codec.Format.
func (m *Sightings) Code(c *codec.Coder) {
	c.Bool(&m.Asks)
	codec.List(c, &m.List, func(s *Sighting, c *codec.Coder) {
		c.Bytes(&s.Accusation)
		codec.U64(c, &s.Seen)
		c.Bool(&s.Stated)
	})
}
