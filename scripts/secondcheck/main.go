// Command secondcheck loads a cluster through the public API, records what it
// sent and got, and checks such records. It shares no code with the drill.
//
//	secondcheck load PROFILE MACHINE WORKERS UNTIL_UNIX OUT
//	secondcheck hold PROFILE
//	secondcheck check|plant OUTAGES RECORD...
package main

import (
	"bufio"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"time"
)

// Outcome is how a job ended.
type Outcome uint8

// The outcomes.
const (
	Refused Outcome = iota // no grant
	Already                // ErrAlreadyCommitted
	Released
	Acked
	Unknown
	Failed // Commit gave another error
)

// Claim is one record of a job, with what the grant said of it.
type Claim struct {
	Record           int
	Exclusive, Wrote bool
	Token, Version   uint64
	Writer           uint64 // the job that the value names
	Balance, New     int64
}

// Job is one Acquire and what followed. Times are Unix microseconds, kept by a monotonic clock.
type Job struct {
	ID      uint64
	Machine int
	Once    int
	Final   bool
	Claims  []Claim
	Outcome Outcome
	Err     string
	// Valid is the last moment at which Lost was seen open, or 0.
	Sent, Granted, Valid, Committing, Ended int64
}

func number(s string) int { return must(strconv.Atoi(s)) }

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func read(paths []string) (jobs []*Job) {
	for _, path := range paths {
		in := gob.NewDecoder(must(gzip.NewReader(must(os.Open(path)))))
		for {
			j := new(Job)
			if err := in.Decode(j); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				log.Fatal(path, err)
			}
			jobs = append(jobs, j)
		}
	}
	return jobs
}

// readOutages reads lines "down MICROS" and "up MICROS", noted on machine 0.
func readOutages(path string) (outages [][2]int64) {
	var down int64
	for lines := bufio.NewScanner(must(os.Open(path))); lines.Scan(); {
		var word string
		var at int64
		must(fmt.Sscan(lines.Text(), &word, &at))
		if word == "down" {
			down = at
		} else if down != 0 {
			outages, down = append(outages, [2]int64{down, at}), 0
		}
	}
	return outages
}

func main() {
	ok := true
	switch a := os.Args; a[1] {
	case "load":
		load(a[2], number(a[3]), number(a[4]), time.Unix(int64(number(a[5])), 0), a[6])
	case "hold":
		hold(a[2])
	case "check":
		ok = report(read(a[3:]), readOutages(a[2]))
	case "plant":
		ok = plant(func() []*Job { return read(a[3:]) })
	}
	if !ok {
		os.Exit(1)
	}
}
