package e2e

import (
	"context"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestAddAndDeleteCommands(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		names, proof := fresh(), filepath.Join(t.TempDir(), "proof")
		run := func(line string, status int, want string) {
			t.Helper()
			args := strings.Fields(strings.ReplaceAll(line, "@", names+"/"))
			out, errOut, got := command(ctx, t, append(args, "--profile", cl.profile())...)
			if got != status || status == 0 && out != want || status != 0 && (out != "" || !strings.Contains(errOut, want)) {
				t.Fatalf("%s: got %d, %q and %q; want %d and %q", line, got, out, errOut, status, want)
			}
		}
		run("add @a 100", 0, "100\n")
		run("add @a -25 @b 24 @fees +1 --at-least 0 --once @1 --proof "+proof, 0, "75\n24\n1\n")
		run("add @a -25 @b 24 @fees +1 --at-least 0 --once @1", 0, "")
		run("add @a -26 @b 26 --once @1", 1, "another job")
		run("add @a -80 @b 80 --at-least -4 --once @2", 65, "below -4")
		run("add @a 5 @a 5", 0, "85\n85\n")
		run("add @a -80 @b 80 --at-least -4 --once @2", 65, "condition")
		run("add @a -1 @typo 1 --if-exists", 65, "has no value")
		run("add @a -1 @b 9223372036854775807", 1, "overflows")
		run("add @low -9223372036854775808", 0, "-9223372036854775808\n")
		run("put @text 1.5", 0, "")
		run("add @a -1 @text 1", 1, "not a decimal")
		run("add @a 1.5", 2, "not a whole number")
		run("add @a 1 @b", 2, "the amount for")
		run("add @a 1 --at-least 0", 1, "negative amount")
		run("get @a", 0, "85")

		run("delete @text", 0, "")
		run("delete @text", 0, "")
		run("get @text", 1, "has been deleted")
		run("list @", 0, strings.ReplaceAll("@a\n@b\n@fees\n@low\n", "@", names+"/"))
		run("add @text -3", 0, "-3\n")

		// A call that fails writes nothing, not even its id, so the job can be repeated once its record is mended.
		run("add @big 9223372036854775807", 0, "9223372036854775807\n")
		run("add @big 1 --once @3", 1, "overflows")
		run("add @big -1", 0, "9223372036854775806\n")
		run("add @big 1 --once @3", 0, "9223372036854775807\n")
		run("add @big 1 --once @3", 0, "")

		acquire(ctx, t, open(ctx, t, cl.profile()), lockledger.Shared(names+"/a"))
		run("delete @a --no-wait", 75, "not granted")
		if out, errOut, status := command(ctx, t, "verify", "--cluster", filepath.Join(cl.dir, "cluster.json"), proof); status != 0 || !strings.Contains(out, `"75"`) ||
			!strings.Contains(out, `on the Once id "`+names+`/1"`) || strings.Contains(out, `\x00`) {
			t.Errorf("the proof gives %d:\n%s%s", status, out, errOut)
		}
	})
}
