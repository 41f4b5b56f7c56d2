package main

import (
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/lockledgertest"
)

func TestItPassesRightAnswersAndStopsAtWrongOnes(t *testing.T) {
	for want, spoil := range map[string]func(*account){
		"":                func(*account) {},
		"its last write":  func(a *account) { a.writes.Add(1) },
		"has two holders": func(a *account) { a.holders.Add(writer) },
	} {
		b := newBank(20)
		b.clients = append(b.clients, lockledgertest.Client(t))
		for i := range b.accounts {
			spoil(&b.accounts[i])
		}
		p := newPhase(time.Second/10, 4000)
		switch err := drive(t.Context(), b, 8, []*phase{p}); {
		case want == "" && (err != nil || p.recorded.Load() == 0):
			t.Errorf("%d transfers were timed, and the error is %v", p.recorded.Load(), err)
		case want != "" && (err == nil || !strings.Contains(err.Error(), want)):
			t.Errorf("the error is %v, and should say %q", err, want)
		}
	}
}
