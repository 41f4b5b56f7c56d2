//go:build !amd64 || purego

package sig

func sumAll(messages *[together]message, n int) { sumByLibrary(messages[:n]) }

func sumAllLong(messages []long) { sumLongByLibrary(messages) }

func (h *Hasher) sumInPlace(messages []InPlace) { h.sumCopies(messages) }
