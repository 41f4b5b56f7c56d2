//go:build ignore

package coordinator

import (
	"bytes"
	"fmt"
	"os"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// falsify changes a value in each reply that has one, once the file lie-PID exists. The leader then signs the reply.
func falsify(deliveries []*wire.Delivery) {
	if _, err := os.Stat(fmt.Sprint("lie-", os.Getpid())); err != nil {
		return
	}
	for _, d := range deliveries {
		d.Fill()
		d.Parts = slices.Clone(d.Parts)
		last := len(d.Parts) - 1
		d.Parts[last] = bytes.Replace(d.Parts[last], []byte("xxxxxxxx"), []byte("yyyyyyyy"), 1)
	}
}

func (c *Coordinator) deliverBulks() {
	for _, b := range c.routes.bulks {
		falsify(b.deliveries)
	}
	c.honestDeliverBulks()
}
