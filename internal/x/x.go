package x

import (
	"os"
	"strconv"
)

func I(k string, d int) int {
	if n, err := strconv.Atoi(os.Getenv(k)); err == nil {
		return n
	}
	return d
}

var EARLY = I("EARLY", 0)
var ONE, DIRECT = I("ONE", 0), I("DIRECT", 0)
var Client = len(os.Args) > 1 && os.Args[1] == "bench"
var CT, CD, ST, SD, U, INL, BRIEF, COMB = I("CT", 2000), I("CD", 10), I("ST", 2000), I("SD", 10), I("U", 10), I("INL", 0), I("BRIEF", 0), I("COMB", 0)
