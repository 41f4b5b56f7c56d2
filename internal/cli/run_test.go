package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestNoWordOfTheCommandIsRuns(t *testing.T) {
	t.Setenv("LOCKLEDGER_PROFILE", "worker")
	const refused = ""
	for line, want := range map[string]string{
		"job -- ls -l":                      "job false [ls -l]",
		"--shared job -- ls":                "job true [ls]",
		"job --shared -- ls":                "job true [ls]",
		"job --shared ls":                   "job true [ls]",
		"job ls --shared":                   refused, // the usage line allows for a flag of run there
		"job pay --once=7":                  refused,
		"job -- ls --shared":                "job false [ls --shared]",
		"-- -job ls --shared":               "-job false [ls --shared]",
		"job ls --shared-files":             "job false [ls --shared-files]",
		"job df -h":                         "job false [df -h]",
		"job ls --help":                     "job false [ls --help]",
		"job ls -la --color=no":             "job false [ls -la --color=no]",
		"--once a job add --once b":         refused,
		"--once a job -- add --once b":      "job false [add --once b]",
		"job rm -- -f":                      refused,
		"job -- rm -- -f":                   "job false [rm -- -f]",
		"job -- echo  --":                   "job false [echo  --]",
		"job echo \xff a,b":                 "job false [echo \xff a,b]",
		"-- -job ls -l":                     "-job false [ls -l]",
		"-- job -- ls -l":                   "job false [ls -l]",
		"job --":                            refused,
		"job":                               refused,
		"job --sharde ls":                   refused,
		"job --once -- ls":                  refused,
		"-- nice ./settle.sh":               refused, // as from an empty $NAME
		"--once job -- nice ./settle.sh":    refused, // as from an empty $ID
		"-- timeout 5 ./settle.sh -- today": refused,
	} {
		var args struct {
			Run runCommand `cmd:""`
		}
		got := refused
		if _, err := kong.Must(&args, kong.Exit(func(int) { t.Errorf("%q showed run's help", line) }), kong.Writers(io.Discard, io.Discard)).
			Parse(strings.Split("run "+line, " ")); err == nil {
			got = fmt.Sprintf("%s %t %s", args.Run.Name, args.Run.Shared, args.Run.Command)
		}
		if got != want {
			t.Errorf("run %s: got %q, want %q", line, got, want)
		}
	}
}
