// One worker makes the file "up", waits for the file "go", and makes one transfer.
package main

import (
	"context"
	"os"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	rig.Check(os.WriteFile("up", nil, 0o600))
	rig.Await("go")
	client := rig.Open()
	defer client.Close()
	rig.Must(client.Apply(context.Background(), ll.Once("pay-7"), ll.Add("a", -25), ll.Add("b", 25)))
}
