package rig

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/lockledger/lockledger"
)

// Run runs a command of lockledger, and returns all that it printed.
func Run(args ...string) (string, error) {
	out, err := exec.CommandContext(Within(time.Minute), "lockledger", args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", args[0], err, strings.TrimSpace(string(out)))
	}
	return string(out), err
}

// A Node is a witness or a coordinator. Its name is also its folder.
type Node struct {
	Name, role string
	cmd        *exec.Cmd
}

// Nodes are acted on together.
type Nodes []*Node

// Start starts a process for each.
func (nodes Nodes) Start() {
	for _, n := range nodes {
		log := Must(os.OpenFile(n.Name+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
		n.cmd = exec.Command("lockledger", n.role, "--dir", n.Name)
		n.cmd.Env, n.cmd.Stdout, n.cmd.Stderr = append(os.Environ(), "GOMAXPROCS=3"), log, log
		Check(n.cmd.Start())
		log.Close()
	}
}

// Signal sends each a signal.
func (nodes Nodes) Signal(s syscall.Signal) {
	for _, n := range nodes {
		Check(n.cmd.Process.Signal(s))
	}
}

// Kill returns once they are dead.
func (nodes Nodes) Kill() {
	nodes.Signal(syscall.SIGKILL)
	for _, n := range nodes {
		Must(n.cmd.Process.Wait())
	}
}

// A Cluster has a witness process for each shard at each site, and two coordinators, on ports from 9001.
type Cluster struct {
	Witnesses    []Nodes // by shard
	Coordinators Nodes
}

// All lists every node.
func (c *Cluster) All() Nodes { return append(slices.Concat(c.Witnesses...), c.Coordinators...) }

// In returns a name whose tag puts it into a shard.
func (c *Cluster) In(shard int, format string, a ...any) string {
	for i := 0; ; i++ {
		tag := fmt.Sprint("t", i)
		if sum := sha256.Sum256([]byte(tag)); binary.BigEndian.Uint64(sum[:])%uint64(len(c.Witnesses)) == uint64(shard) {
			return "{" + tag + "}/" + fmt.Sprintf(format, a...)
		}
	}
}

func keygen(dir string) string {
	return regexp.MustCompile(`[0-9a-f]{64}`).FindString(Must(Run("keygen", "--dir", dir)))
}

func install(name string) { Check(exec.Command("cp", "-r", "public/"+name+"/.", name).Run()) }

// Deploy makes a cluster as docs/deploy.md says, with the profiles "worker" and "operator", and waits until it serves.
func Deploy(sites, shards int) *Cluster {
	c, port := &Cluster{Witnesses: make([]Nodes, shards)}, 9000
	args := []string{"init", "--owner", "owner", "--out", "public", "--shards", strconv.Itoa(shards)}
	add := func(to *Nodes, role, name, site string) {
		port++
		args = append(args, "--"+role, fmt.Sprintf("%s,127.0.0.1:%d,%s%s", name, port, keygen(name), site))
		*to = append(*to, &Node{Name: name, role: role})
	}
	keygen("owner")
	for site := range sites {
		for shard := range shards {
			add(&c.Witnesses[shard], "witness", fmt.Sprintf("site%d-shard%d", site, shard), fmt.Sprint(",site", site))
		}
	}
	for n := range 2 {
		add(&c.Coordinators, "coordinator", fmt.Sprint("coordinator", n), "")
	}
	Must(Run(args...))
	for _, n := range c.All() {
		if install(n.Name); n.role == "witness" {
			Must(Run("init", "--dir", n.Name))
		}
	}
	for _, role := range []string{"worker", "operator"} {
		Must(Run("enrol", "--owner", "owner", "--role", role, "--key", keygen(role), "--out", "public/"+role))
		install(role)
	}
	c.All().Start()
	c.AwaitServing()
	return c
}

// AwaitServing returns once every shard serves.
func (c *Cluster) AwaitServing() {
	for patience := Within(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		_, err := Run("status", "--profile", "operator")
		if err == nil {
			return
		} else if patience.Err() != nil {
			Check(err)
		}
	}
}

// Open opens a client with the profile that LOCKLEDGER_PROFILE names.
func Open(options ...lockledger.Option) *lockledger.Client {
	quiet := lockledger.WithLogger(slog.New(slog.DiscardHandler))
	return Must(lockledger.Open(context.Background(), os.Getenv("LOCKLEDGER_PROFILE"), append(options, quiet)...))
}

// EnrolAgent returns the profile of a new agent.
func (c *Cluster) EnrolAgent() string {
	const name = "agent"
	Must(Run("enrol", "--owner", "owner", "--role", "worker", "--name", name, "--key", keygen(name), "--out", "public/"+name))
	install(name)
	return name
}
