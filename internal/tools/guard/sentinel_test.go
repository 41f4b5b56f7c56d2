package guard

import (
	"os"
	"syscall"
	"testing"
)

// Each signal reaches the group just after the sentinel has looked, so only its next answer has it.
func TestNoSignalOfAStreamIsJudgedBeforeTheSentinelIsAskedAboutIt(t *testing.T) {
	const signals = 2*maxBatch + 3
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	s, holder := &sentinel{answers: os.NewFile(uintptr(ends[0]), "sentinel")}, os.NewFile(uintptr(ends[1]), "holder")
	defer s.answers.Close()
	caught, sorted := make(chan os.Signal, Backlog), make(chan received, Backlog)
	caught <- syscall.Signal(1)
	go func() {
		defer holder.Close()
		defer close(caught)
		for n := 1; await(holder); n++ {
			if n < signals {
				caught <- syscall.Signal(n + 1)
			}
			_, _ = holder.Write([]byte{byte(n), 0})
		}
	}()
	go s.sort(caught, nil, sorted)
	for range signals {
		if got := <-sorted; !got.ToGroup {
			t.Fatalf("signal %d would reach the command twice", got.Signal)
		}
	}
}
