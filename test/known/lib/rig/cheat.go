package rig

import (
	"context"
	"os"
	"time"

	"github.com/lockledger/lockledger"
)

// Worker opens a client, and starts its session with a read.
func Worker() *lockledger.Client {
	c := Open()
	Must(c.Get(context.Background(), "balance"))
	return c
}

// Cheat starts or stops the altered leader's cheating.
func Cheat(on bool) {
	if on {
		Check(os.WriteFile("cheat", nil, 0o600))
	} else {
		os.Remove("cheat")
	}
	time.Sleep(50 * time.Millisecond)
}
