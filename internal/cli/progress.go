package cli

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// showProgress prints line on standard error until stop is called: in place on a
// terminal, and otherwise ever more seldom, down to once a minute.
func showProgress(line func() string) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		terminal := isTerminal(os.Stderr)
		for every := time.Second; ; {
			select {
			case <-stopping:
				if terminal {
					fmt.Fprint(os.Stderr, "\r\x1b[K")
				}
				return
			case <-time.After(every):
			}
			if terminal {
				fmt.Fprint(os.Stderr, "\r\x1b[K", line())
			} else {
				fmt.Fprintln(os.Stderr, line())
				every = min(every*3/2, time.Minute)
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}

// showBar is showProgress for work whose share that is done can be told.
func showBar(what string, share func() float64) (stop func()) {
	const width = 20
	start := time.Now()
	return showProgress(func() string {
		done := min(share(), 1)
		return fmt.Sprintf("%s [%-*s] %.0f%%, %v", what, width, strings.Repeat("#", int(done*width)), 100*done, time.Since(start).Round(time.Second))
	})
}
