package lockledger_test

import (
	"context"
	"flag"
	"log"
	"os"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/cli"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// TestMain runs the examples in a temporary directory that has their cluster.
func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	dir, err := os.MkdirTemp("", "lockledger-examples-")
	if err != nil {
		log.Panic(err)
	}
	defer os.RemoveAll(dir)
	if err := os.Chdir(dir); err != nil {
		log.Panic(err)
	}
	options := local.Options{Witnesses: 3, Coordinators: 1}
	if flag.Parse(); *allThroughAgents {
		options.Agents = new(1)
	}
	cluster, err := local.Start(context.Background(), "cluster", options)
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()
	if err := os.Setenv(profiles.AgentsVariable, strings.Join(cluster.AgentAddresses(), ",")); err != nil {
		log.Panic(err)
	}
	m.Run()
}
