//go:build !amd64 || purego

package sig

func sumEach(sums []point, equations []equation) { sumInTurn(sums, equations) }
