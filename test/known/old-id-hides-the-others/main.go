// One call has two jobs: one that is too old, and a new one that another worker is running. It gives ErrTooOld, which says that
// no delivery is running or will run. So the new job is paid under another id, and twice. With CONTROL=1 each job has its own call.
//
// Symptom: ^WRONG: a running job was told ErrTooOld
// Seconds: 70
package main

import (
	"context"
	"errors"
	"log"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx := context.Background()
	rig.Up("--witnesses", "3", "--retention", "1s")
	client, other := rig.Open(), rig.Open()
	old, payAnn := lockledger.Once("old").Issued(time.Now()), lockledger.Add("ann", 1)
	rig.Must(client.Apply(ctx, old, payAnn))
	for patience, err := rig.Within(2*time.Minute), error(nil); !errors.Is(err, lockledger.ErrTooOld); time.Sleep(time.Second) {
		rig.Check(patience.Err())
		_, err = client.Apply(ctx, old, payAnn)
	}

	fresh, payBo := lockledger.Once("fresh").Issued(time.Now()), lockledger.Add("bo", 1)
	running := rig.Must(other.Acquire(ctx, fresh, lockledger.Exclusive("bo")))
	steps := []lockledger.Step{fresh, payBo, old, payAnn}
	if rig.Control {
		steps = steps[:2]
	}
	answered, done := make(chan struct{}), make(chan error)
	go func() {
		select {
		case <-answered:
		case <-time.After(2 * time.Second):
		}
		running.Set("bo", rig.Raised(running.Value("bo")))
		done <- running.Commit(ctx)
	}()
	_, err := client.Apply(ctx, steps...)
	log.Print("the second delivery got: ", err)
	close(answered)
	if errors.Is(err, lockledger.ErrTooOld) { // and the bank's own records showed no payment then
		rig.Must(client.Apply(ctx, lockledger.Once("fresh-again").Issued(time.Now()), payBo))
	}
	rig.Check(<-done)
	if paid := string(rig.Must(client.Get(ctx, "bo"))[0]); paid != "1" {
		rig.Wrong("a running job was told ErrTooOld, and was paid %s times", paid)
	}
	rig.Right("the job was paid once")
}
