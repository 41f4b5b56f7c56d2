package e2e

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func TestAWorkerSavesAnOvertakingAndAnOutsiderChecksIt(t *testing.T) {
	ctx, dir := begin(t), t.TempDir()
	cl, err := local.Start(ctx, dir, local.Options{Witnesses: 3, Binary: binary, Command: liar.Command})
	must(t, err)
	defer cl.Close()
	writer, reader := open(ctx, t, cl.Profile()), open(ctx, t, cl.Profile())
	hold, err := liar.Find("hold-writes")
	must(t, err)
	for _, n := range cl.Coordinators {
		must(t, liar.Order(n.Dir(), liar.Orders{Cheat: hold, Delay: 200 * time.Millisecond}))
	}
	const later = 20 * time.Millisecond
	for lead := time.Duration(0); lead < later/2; {
		read := make(chan error, 1)
		time.AfterFunc(later, func() {
			_, err := reader.Get(ctx, "acct/1")
			read <- err
		})
		result, err := writer.Apply(ctx, lockledger.Add("acct/1", 1))
		must(t, err)
		must(t, <-read)
		lead = result.Overtaken()
	}
	must(t, writer.Close())
	files, err := filepath.Glob(filepath.Join(cl.Profile(), "overtaken", "*"))
	must(t, err)
	stdout, stderr, status := command(ctx, t, append([]string{"verify", "--cluster", filepath.Join(dir, "cluster.json")}, files...)...)
	if status != 0 || !strings.Contains(stdout, `write of "acct/1" is behind a request that was sent`) {
		t.Errorf("exit status %d: %s%s", status, stdout, stderr)
	}
}
