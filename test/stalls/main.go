// Stalls runs a command. If that fails, it says how long this process and the disk stood still at worst,
// which tells a starved test from a broken one. It shares the command's cores and temporary directory.
package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"sync"
	"time"
)

const probeEvery = 100 * time.Millisecond

// longest is the worst wait of one kind. A wait that has not ended counts too.
type longest struct {
	mu           sync.Mutex
	wait         time.Duration
	at, underWay time.Time
}

func (l *longest) measure(f func()) {
	l.mu.Lock()
	l.underWay = time.Now()
	l.mu.Unlock()
	f()
	l.end()
}

func (l *longest) end() (time.Duration, time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if wait := time.Since(l.underWay); !l.underWay.IsZero() && wait > l.wait {
		l.wait, l.at = wait, l.underWay
	}
	l.underWay = time.Time{}
	return l.wait, l.at
}

func (l *longest) String() string {
	wait, at := l.end()
	return fmt.Sprintf("%v at %s", wait.Round(time.Millisecond), at.Format(time.TimeOnly))
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: stalls COMMAND [ARGUMENT...]")
	}
	file, err := os.CreateTemp("", "stalls")
	if err != nil {
		log.Fatal(err)
	}
	if err := os.Remove(file.Name()); err != nil {
		log.Fatal(err)
	}
	var sleep, flush longest
	go func() {
		for {
			sleep.measure(func() { time.Sleep(probeEvery) })
		}
	}()
	go func() {
		for range time.Tick(probeEvery) {
			flush.measure(func() {
				if _, err := file.WriteAt([]byte{1}, 0); errors.Join(err, file.Sync()) != nil {
					log.Print("the disk refuses a write of one byte")
				}
			})
		}
	}()

	command := exec.Command(os.Args[1], os.Args[2:]...) //nolint:gosec // running the given command is its job
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := command.Run(); err != nil {
		fmt.Fprintf(os.Stderr, "STALLS: the longest sleep of %v took %v, and the longest flush %v (%v)\n", probeEvery, &sleep, &flush, err)
		os.Exit(1)
	}
}
