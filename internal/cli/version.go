package cli

import (
	"fmt"
	"runtime"

	"github.com/lockledger/lockledger/internal/base/build"
)

func init() {
	register(command{
		name: "version", group: groupDeploy, order: 90, flags: &versionCommand{},
		summary: "Print the version.",
		example: "lockledger version",
	})
}

type versionCommand struct{}

func (*versionCommand) Run() error {
	fmt.Fprintf(stdout, "lockledger %s %s %s/%s", build.Version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	if commit := build.Commit(); commit != "" {
		fmt.Fprintf(stdout, " commit %.12s", commit)
	}
	fmt.Fprintln(stdout)
	return nil
}
