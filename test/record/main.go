// Command record makes calls to a cluster, writes down what each is told, and checks that record against the manual.
// It uses only the public client and the program, so a mistake in the product is not repeated here. See README.md.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
)

const usage = `usage: record load|follow|lie FLAGS
       record check|falsify DIR
       record sweep DIR PROFILE
       record past DIR PROGRAM PROFILE EPOCH
       record restored DIR PROGRAM PROFILE BEGAN ENDED
       record show DIR NAME-OR-ID`

func main() {
	if len(os.Args) < 3 {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	switch command, args := os.Args[1], os.Args[2:]; {
	case command == "load":
		load(args)
	case command == "follow":
		follow(args)
	case command == "lie":
		lie(args)
	case command == "check":
		os.Exit(report(args[0]))
	case command == "falsify":
		os.Exit(falsify(args[0]))
	case command == "sweep" && len(args) == 2:
		sweep(args[0], args[1])
	case command == "past" && len(args) == 4:
		past(args[0], args[1], args[2], args[3])
	case command == "restored" && len(args) == 5:
		restored(args[0], args[1], args[2], args[3], args[4])
	case command == "show" && len(args) == 2:
		for _, o := range readOps(args[0]) {
			if line := must(json.Marshal(o)); bytes.Contains(line, []byte(`"`+args[1]+`"`)) {
				fmt.Printf("%s\n", line)
			}
		}
	default:
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
}

// insist stops the recorder if it cannot do its own work. The driver reports that as a crash.
func insist(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	insist(err)
	return v
}
