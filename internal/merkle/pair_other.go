//go:build !amd64 || purego

package merkle

import "github.com/lockledger/lockledger/internal/sig"

const pairs = false

func sumPair(_, _ *sig.Hash, _, _ *padded, _ int) { panic("merkle: no SHA instructions") }
