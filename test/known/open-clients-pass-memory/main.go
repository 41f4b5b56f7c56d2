// Opens up to 4,000 clients and fills the shard. It then makes the file "full", and waits.
package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	writer := rig.Open()
	for range 4000 {
		c, err := lockledger.Open(rig.Within(3*time.Second), os.Getenv("LOCKLEDGER_PROFILE"))
		if err != nil {
			fmt.Println(err)
			break
		} else if rig.Control {
			c.Close()
		}
	}
	for n := 0; ; n++ {
		_, err := writer.Apply(rig.Within(10*time.Second), lockledger.Put(fmt.Sprint("record/", n), make([]byte, 16<<10)))
		if errors.Is(err, lockledger.ErrFull) {
			break
		}
		rig.Check(err)
	}
	rig.Check(os.WriteFile("full", nil, 0o600))
	time.Sleep(time.Hour)
}
