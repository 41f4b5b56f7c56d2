// Command timeline prints where a benchmark's time went, as tables for each of its phases:
//
//	mkdir /dev/shm/t
//	LOCKLEDGER_TRACE=/dev/shm/t lockledger bench --workload workloads/harborline.json
//	go run ./internal/lab/timeline /dev/shm/t
//
// journal/where-the-time-goes.md explains the tables.
package main

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/base/trace"
)

var (
	terse = flag.Bool("terse", false, "print each table on one line, without its labels")
	apart = flag.Bool("apart", false, "the processes ran on separate machines, so set their clocks by the leader's")
)

func main() {
	flag.Parse()
	r, err := load(flag.Arg(0))
	if err != nil {
		fmt.Fprintln(os.Stderr, "usage: timeline [-terse] [-apart] DIR:", err)
		os.Exit(1)
	}
	for _, p := range r.phases {
		if os.Getenv("TRIAL") != "" {
			r.trial(p)
			continue
		}
		fmt.Printf("# %.0f s at %d, %.2f cores stolen\n", float64(p.to-p.from)/1e9, p.rate, r.witnesses[0].rates(p, trace.Stolen)[0]/1e9)
		for _, t := range []table{r.stepsOf(p), r.transfersOf(p), r.usageOf(p), r.witnessesOf(p), r.stallsOf(p)} {
			t.print()
		}
		r.without(p)
	}
}

// table has a row of headings, and a label at the start of each row.
type table [][]string

func (t table) print() {
	if *terse {
		for _, row := range t[1:] {
			fmt.Print(strings.Join(row[1:], " "), "|")
		}
	} else if len(t) > 1 {
		for _, row := range slices.Insert(t, 1, slices.Repeat([]string{"---"}, len(t[0]))) {
			fmt.Println("|", strings.Join(row, " | "), "|")
		}
	}
	fmt.Println()
}

func ms(nanoseconds float64) string {
	if nanoseconds >= 9.995e6 {
		return fmt.Sprintf("%.0f", nanoseconds/1e6)
	}
	return fmt.Sprintf("%.2f", nanoseconds/1e6)
}

// quantile sorts the times.
func quantile(times []int64, q float64) float64 {
	if slices.Sort(times); len(times) == 0 {
		return 0
	}
	return float64(times[min(int(q*float64(len(times))), len(times)-1)])
}

func mean(times []int64) (m float64) {
	for _, t := range times {
		m += float64(t) / float64(len(times))
	}
	return m
}

func (p phase) has(t int64) bool { return t >= p.from && t < p.to }
