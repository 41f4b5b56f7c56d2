package main

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	ll "github.com/lockledger/lockledger"
)

const pastExports, questionsPerExport = 8, 25

// past asks the run's archive what the records were at some moments of the run, and for statements and jobs. It reads the feed on from one of those moments.
func past(dir, program, profile, atZero string) {
	epoch = must(strconv.ParseInt(atZero, 10, 64))
	ops := readOps(dir)
	recordTo(dir + "/past.rec")
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	l, c := &loader{name: "past", dir: dir}, must(ll.Open(ctx, profile))
	defer c.Close()
	book := books{l, program, []string{"--archive", dir + "/archive"}}
	var last *stream
	for range pastExports {
		at := ops[rand.IntN(len(ops))].Call
		o := &Op{ID: l.id(), Kind: "stream", How: "past", Call: at, Got: at}
		if s := l.exportAs(ctx, c, o, program, "--archive", dir+"/archive", "--at", timeOfDay(at).Format(time.RFC3339Nano)); s != nil {
			last = s
			for range questionsPerExport {
				earlier := ops[rand.IntN(len(ops))]
				if len(earlier.Keys) > 0 && earlier.Call < at {
					book.statement(ctx, earlier.Keys[0].Name, earlier.Call-rand.Int64N(2)*rand.Int64N(earlier.Call-ops[0].Call+1), o)
				}
				if earlier.Once != "" {
					book.job(ctx, earlier)
				}
			}
		}
	}
	if last != nil {
		last.finish(ctx)
	}
}

// restored writes down the records of a cluster that has been restored, as an export that took as long as its backup.
func restored(dir, program, profile, began, ended string) {
	recordTo(dir + "/past.rec")
	l := &loader{name: "backup" + began, dir: dir}
	o := &Op{ID: l.id(), Kind: "stream", How: "past", Call: must(strconv.ParseInt(began, 10, 64)), Got: must(strconv.ParseInt(ended, 10, 64))}
	if l.exportAs(context.Background(), nil, o, program, "--profile", profile) == nil {
		panic("the restored cluster gives no export")
	}
}
