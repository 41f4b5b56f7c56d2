//go:build !amd64 || purego

package sig

func sumAll(messages []message) { sumByLibrary(messages) }
