package session

import (
	"os"
	"strings"
)

func on(c string) bool { return strings.Contains(variant, c) }

var variant = os.Getenv("V")

func pick[T any](c string, a, b T) T {
	if on(c) {
		return a
	}
	return b
}
