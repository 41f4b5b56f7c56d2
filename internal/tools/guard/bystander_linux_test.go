package guard

import (
	"syscall"
	"testing"
)

func TestTheBystanderNeedsNoCatOnThePath(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	var b bystander
	b.start()
	defer b.close()
	if len(b.cats) == 0 {
		t.Fatal("there is no bystander")
	}
	if err := b.cats[0].process.Signal(syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	b.look()
	if _, had := b.had[syscall.SIGTERM]; !had {
		t.Error("it has not had the signal")
	}
}
