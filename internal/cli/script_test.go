package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		Main()
	}
	testscript.Main(m, map[string]func(){"lockledger": Main})
}

// heedSignals keeps children from inheriting what nohup or a script's & has made this process ignore.
func heedSignals() {
	for _, s := range []os.Signal{syscall.SIGHUP, syscall.SIGINT} {
		if signal.Ignored(s) {
			signal.Notify(make(chan os.Signal, 1), s)
		}
	}
}

// TestScripts runs each transcript in testdata.
func TestScripts(t *testing.T) {
	lengthy.Test(t)
	heedSignals()
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			// The race detector would otherwise pause for a second at each exit.
			env.Setenv("GORACE", strings.TrimSpace(os.Getenv("GORACE")+" atexit_sleep_ms=0"))
			testdata, err := filepath.Abs("testdata")
			env.Setenv("TESTDATA", testdata)
			return err
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			// keep NAME sets a variable to what the last command printed.
			"keep": func(ts *testscript.TestScript, _ bool, args []string) {
				ts.Setenv(args[0], strings.TrimSpace(ts.ReadFile("stdout")))
			},
			// nonces DIR... draws each witness's nonce, and sets NONCE0 and on to the owner's flags for them.
			"nonces": func(ts *testscript.TestScript, _ bool, dirs []string) {
				for i, dir := range dirs {
					ts.Check(ts.Exec("lockledger", "nonce", "--dir", dir))
					ts.Setenv(fmt.Sprint("NONCE", i), "--nonce="+filepath.Base(dir)+","+strings.TrimSpace(ts.ReadFile("stdout")))
				}
			},
			"unserved": unserved,
			// await FILE PATTERN waits until the file matches.
			"await": func(ts *testscript.TestScript, _ bool, args []string) {
				pattern := regexp.MustCompile("(?m)" + args[1])
				for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(10 * time.Millisecond) {
					if text, err := os.ReadFile(ts.MkAbs(args[0])); err == nil && pattern.Match(text) {
						return
					}
				}
				ts.Fatalf("%s never matched %s", args[0], args[1])
			},
		},
	})
}

// unserved DIR WHY asks a witness for its log with a node's key, which no command would use, and expects that refusal.
func unserved(ts *testscript.TestScript, _ bool, args []string) {
	member, err := profiles.LoadMember(ts.MkAbs(args[0]))
	ts.Check(err)
	link := ask.To(member, 0, core.Witness(0), 10*time.Second)
	defer link.Close()
	// The node itself may take its link back, and a witness sends a node other messages too.
	for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(10 * time.Millisecond) {
		if _, err = ask.For[*wire.Fetched](context.Background(), link, &wire.Fetch{}); err == nil {
			break
		} else if strings.Contains(err.Error(), args[1]) {
			return
		}
	}
	ts.Fatalf("a request for the log gives %v", err)
}
