//go:build linux

// Three workers die, each with 45,000 grants of eight records across four shards, whose nodes share two cores.
// One batch ends all of a session's tickets, and other work stands still meanwhile. With CONTROL=1 each has 2,000 grants.
//
// Symptom: ^WRONG: other work stood still for
// Seconds: 70
// Cores: 4
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

const workers, locksPerGrant = 3, 8

func main() {
	if len(os.Args) > 1 {
		hoard(os.Args[1])
	}
	c, client := rig.Deploy(3, 4), rig.Open()
	var doomed []*os.Process
	for who := range workers {
		cmd := exec.Command(rig.Must(os.Executable()), fmt.Sprint(who))
		out := bufio.NewReader(rig.Must(cmd.StdoutPipe()))
		rig.Check(cmd.Start())
		if line, _ := out.ReadString('\n'); line != "ready\n" {
			rig.Broken("a worker says %q", line)
		}
		doomed = append(doomed, cmd.Process)
	}
	slowest := func(d time.Duration) (longest time.Duration) {
		for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
			for shard := range c.Witnesses {
				began := time.Now()
				rig.Must(client.Apply(context.Background(), ll.Add(c.In(shard, "other"), 1)))
				longest = max(longest, time.Since(began).Round(time.Millisecond))
			}
		}
		return longest
	}
	slowest(3 * time.Second) // for the checkpoints
	confine(c.All(), 2)
	if before := slowest(5 * time.Second); before > time.Second {
		rig.Broken("a call took %v before the workers died", before)
	}
	for _, p := range doomed {
		rig.Check(p.Kill())
	}
	after := slowest(30 * time.Second)
	if after > time.Second {
		rig.Wrong("other work stood still for %v", after)
	}
	rig.Right("the slowest call took %v", after)
}

// confine keeps the nodes on the first few of this process's cores.
func confine(nodes rig.Nodes, few int) {
	var allowed unix.CPUSet
	rig.Check(unix.SchedGetaffinity(0, &allowed))
	var cores []string
	for core := 0; len(cores) < few; core++ {
		if allowed.IsSet(core) {
			cores = append(cores, fmt.Sprint(core))
		}
	}
	for _, n := range nodes {
		rig.Check(exec.Command("taskset", "-apc", strings.Join(cores, ","), fmt.Sprint(n.PID())).Run())
	}
}

// hoard takes its locks, and waits to be killed.
func hoard(who string) {
	client, grants := rig.Open(ll.WithLease(10*time.Second)), 45_000
	if rig.Control {
		grants = 2000
	}
	var group errgroup.Group
	group.SetLimit(500)
	for grant := range grants {
		group.Go(func() error {
			var locks []ll.Lock
			for i := range locksPerGrant {
				locks = append(locks, ll.Exclusive(fmt.Sprintf("orphan/%s/%d/%d", who, grant, i)))
			}
			_, err := client.Acquire(context.Background(), locks...)
			return err
		})
	}
	rig.Check(group.Wait())
	fmt.Println("ready")
	time.Sleep(time.Hour)
}
