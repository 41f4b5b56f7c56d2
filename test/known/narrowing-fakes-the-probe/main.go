// A client that holds b/1 is renewed with only a/, near its expiry. List then misses an acknowledged name, and Ping succeeds while no node
// runs. With CONTROL=1 the renewal keeps both prefixes.
//
// Symptom: ^WRONG: after a narrower renewal, (List|Ping)
// Seconds: 15
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx := context.Background()
	rig.Up()
	sh := func(script string) string {
		cmd := exec.Command("bash", "-ec", script)
		cmd.Dir = "c"
		out, err := cmd.CombinedOutput()
		if err != nil {
			rig.Broken("%s: %s", script, out)
		}
		return string(out)
	}
	key := regexp.MustCompile(`[0-9a-f]{64}`).FindString(sh(`lockledger keygen --dir bank --json`))
	enrol := func(out, flags string) {
		sh(fmt.Sprintf(`lockledger enrol --owner owner --role worker --key %s --out %s %s; cp %[2]s/* bank/`, key, out, flags))
	}
	enrol("first", "--write a/ --write b/ --expires 60s")
	bank, err := lockledger.Open(ctx, "c/bank", lockledger.WithLease(time.Minute))
	rig.Check(err)
	other := rig.Open()
	put := func(name string) {
		_, err := other.Apply(rig.Within(20*time.Second), lockledger.Put(name, []byte("1")))
		rig.Check(err)
	}
	list := func() (names []string, _ error) {
		for name, err := range bank.List(rig.Within(10*time.Second), "a/") {
			if err != nil {
				return nil, err
			}
			names = append(names, name)
		}
		return names, nil
	}
	put("a/old")
	_, err = bank.Acquire(ctx, lockledger.Exclusive("b/1"))
	rig.Check(err)
	if rig.Control {
		enrol("second", "--write a/ --write b/ --expires 1h")
	} else {
		enrol("second", "--write a/ --expires 1h")
	}
	time.Sleep(4 * time.Second)
	_, err = list()
	rig.Check(err)

	// Cut the links between the first witness, which lists, and the other nodes.
	sockets := sh("ss -Htnp")
	of := func(pid int) map[[2]string]bool {
		all := map[[2]string]bool{}
		for _, m := range regexp.MustCompile(fmt.Sprintf(`:(\d+) +\S+:(\d+) .*pid=%d,`, pid)).FindAllStringSubmatch(sockets, -1) {
			all[[2]string{m[1], m[2]}] = true
		}
		return all
	}
	rules, mine := "", of(os.Getpid())
	for s := range of(rig.PIDs("witness-0")[0]) {
		if !mine[[2]string{s[1], s[0]}] {
			rules += fmt.Sprintf("tcp sport %s tcp dport %s drop; tcp sport %[2]s tcp dport %[1]s drop; ", s[0], s[1])
		}
	}
	sh("echo 'table inet t { chain o { type filter hook output priority 0; " + rules + "}; }' | nft -f -")
	put("a/new")
	names, err := list()
	log.Printf("a/new is acknowledged; List then gives %v, %s", names, rig.Kind(err))
	var wrong []string
	if err == nil && !slices.Contains(names, "a/new") {
		wrong = append(wrong, "List leaves out a name that was acknowledged before it began")
	}
	rig.Signal("*", syscall.SIGSTOP)
	time.Sleep(time.Second)
	err = bank.Shard(0).Ping(rig.Within(2 * time.Second))
	if log.Printf("every node is paused; Ping gives %s", rig.Kind(err)); err == nil {
		wrong = append(wrong, "Ping returns nil while no node runs")
	}
	if wrong != nil {
		rig.Wrong("after a narrower renewal, %s", strings.Join(wrong, ", and "))
	}
	rig.Right("List is whole, and Ping fails in the outage")
}
