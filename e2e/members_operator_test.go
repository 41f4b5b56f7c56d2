package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

// Each member stands for a command that has learned the cluster file just before the hand-over.
func TestLocksAreListedThoughAllWitnessesHandOverMeanwhile(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1", "--archive-size", "0")
	acquire(r.ctx, t, open(r.ctx, t, r.path("worker")), lockledger.Exclusive("a"))
	r.copyProfile("reader", "sampler")
	lister, err := profiles.LoadMember(r.path("reader"))
	must(t, err)
	sampler, err := profiles.LoadMember(r.path("sampler"))
	must(t, err)
	r.run("members change --owner @owner --out @all --replace witness-0=" + r.newNode("riga", 9001) +
		" --replace witness-1=" + r.newNode("kyiv", 9002) + " --replace witness-2=" + r.newNode("bern", 9003))
	r.enact("owner", "all", "witness riga", "witness kyiv", "witness bern")
	r.awaitVersion(2, "witness-0", "witness-1", "witness-2")
	if locks, err := inspect.Find(r.ctx, lister, listing.Search{}); err != nil || locks.Locked != 1 {
		t.Errorf("the list is %+v: %v", locks, err)
	}
	must(t, errorOf(inspect.Hottest(r.ctx, sampler, 1)))
}

func TestAChangeSaysThatItsNewcomerIsRevoked(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1", "--archive-size", "0")
	r.run("members change --owner @owner --out @first --replace witness-0=" + r.newNode("riga", 9001))
	r.run("members submit --profile @operator --no-wait @first/order.json")
	r.run("revoke --owner @owner --out @order.json --key " + r.keygen("riga"))
	r.run("revoke --profile @operator @order.json")
	must(t, os.CopyFS(r.path("riga"), os.DirFS(r.path("first/riga"))))
	r.start("witness --dir @riga", "riga/log")
	eventually(r.ctx, t, "the reason", func() bool {
		return strings.Contains(r.run("members --profile @operator"), "the key of riga is revoked")
	})
	r.run("members change --owner @owner --out @second --instead --replace witness-0=" + r.newNode("kyiv", 9002))
	r.enact("owner", "second", "witness kyiv")
}
