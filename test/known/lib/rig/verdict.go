// Package rig is what the cases in Go share: a cluster of separate processes, and the ways for a case to end.
// It cleans nothing up, since the runner's namespaces and folder end with the case.
package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"
)

// Control says to leave the trigger out.
var Control = os.Getenv("CONTROL") == "1"

func end(status int, word, format string, a ...any) {
	fmt.Println(word, fmt.Sprintf(format, a...))
	os.Exit(status)
}

// Right ends a case whose bug did not show.
func Right(format string, a ...any) { end(0, "RIGHT:", format, a...) }

// Wrong ends a case with its symptom.
func Wrong(format string, a ...any) { end(1, "WRONG:", format, a...) }

// Broken ends a case that could not be set up.
func Broken(format string, a ...any) { end(2, "COULD NOT RUN:", format, a...) }

// Check is Broken if there is an error.
func Check(err error) {
	if err != nil {
		Broken("%v", err)
	}
}

// Must is Check for a call that has a result.
func Must[T any](v T, err error) T {
	Check(err)
	return v
}

// Within returns a context that ends after d.
func Within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	context.AfterFunc(ctx, cancel)
	return ctx
}

// Await returns once a file is there.
func Await(file string) {
	for _, err := os.Stat(file); errors.Is(err, os.ErrNotExist); _, err = os.Stat(file) {
		time.Sleep(20 * time.Millisecond)
	}
}
