package inspect

import (
	"testing"

	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestAClientCannotGoByAnothersName(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	own, other := x.Client(cluster.Worker, 0).Credential.Key, x.Client(cluster.Worker, 1).Credential.Key
	naming := x.File.Name(x.Owner, own, "bank-7").Signature
	tickets := []listing.Ticket{{Key: own, Client: "bank-7", Naming: naming}, {Key: other, Client: "bank-7", Naming: naming}, {Key: own, Client: "bank-8", Naming: naming}}
	checkNames(x.File, &listing.Locks{Records: []listing.Lock{{Tickets: tickets}}})
	if tickets[0].Client != "bank-7" || tickets[1].Client != "" || tickets[2].Client != "" {
		t.Errorf("the names that stay are %q, %q and %q", tickets[0].Client, tickets[1].Client, tickets[2].Client)
	}
}
