package listing

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func (w *witness) ask(topic string, argument codec.Format) Locks {
	w.Answer(worker, &wire.Query{Topic: topic, Argument: codec.Append(nil, argument)})
	return answer[Locks](w)
}

func TestASearchFindsAPrefixANameALabelAKeyOrASession(t *testing.T) {
	w := start(t)
	holder, waiter := w.log.Worker(1<<60), w.log.Open(2<<60, w.log.Client(cluster.Worker, 1))
	holder.Badge, waiter.Badge = &cluster.Badge{Name: "Bank-7", Label: "settle-3"}, &cluster.Badge{Label: "settle-4"}
	w.log.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "acct/1", "fx")))
	w.log.Stamp(waiter.Frame(lt.Acquire(1, lock.Exclusive, "fx")))
	key := waiter.Member.Credential.Key.String()
	for text, want := range map[string]string{
		"acct/": "acct/1 settle-3", "bank-7": "acct/1 settle-3, fx settle-3", "SETTLE": "acct/1 settle-3, fx settle-3, fx settle-4", "x": "",
		"le-4": "fx settle-4", key[:6]: "fx settle-4", key[:5]: "", waiter.ID.String(): "fx settle-4",
	} {
		var got []string
		for _, l := range w.ask("find", &Search{Text: text}).Records {
			for _, t := range l.Tickets {
				got = append(got, string(l.Name)+" "+t.Label)
			}
		}
		if strings.Join(got, ", ") != want {
			t.Errorf("%q finds %q", text, got)
		}
	}
}

func TestPagesGiveEveryRecordAndEveryTicketOnce(t *testing.T) {
	w := start(t)
	client, want := w.log.Worker(1), []string{"hot"}
	for n := range uint64(250) {
		want = append(want, fmt.Sprint("r", n))
		w.log.Stamp(client.Frame(lt.Acquire(n+1, lock.Exclusive, "hot", want[n+1])))
	}
	var got []string
	for search, more := new(Search), true; more; search.After = got[len(got)-1] {
		page := w.ask("find", search)
		for _, l := range page.Records {
			got = append(got, string(l.Name))
		}
		more = page.Locked > len(page.Records)
	}
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Errorf("the pages have %q", got)
	}
	var tickets []uint64
	for page, more := (&QueuePage{Name: "hot"}), true; more; page.After = tickets[len(tickets)-1] {
		l := w.ask("lock", page).Records[0]
		for _, t := range l.Tickets {
			tickets = append(tickets, t.Number)
		}
		more = l.More
	}
	if len(tickets) != 250 || tickets[249]-tickets[0] != 249 {
		t.Errorf("the pages have the tickets %v", tickets)
	}
}
