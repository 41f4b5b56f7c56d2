//go:build !amd64 || purego

package sig

func sumAll(messages []message) { sumByLibrary(messages) }

func sumAllLong(messages []long) { sumLongByLibrary(messages) }
