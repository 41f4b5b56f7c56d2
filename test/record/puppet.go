package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	ll "github.com/lockledger/lockledger"
)

// puppet makes calls through a program in another language, of those in puppets/. Each line between them begins with its call's number.
// A word that is absent is "-", and a value begins with "=".
//
//	read|peek|calloff|acquire|try|update|apply TIMEOUT-MS ID ISSUED RECORD...
//
// A record is NAME to read, sNAME or xNAME to lock, and NAME,ACTION,ARGUMENT,FLOOR,IF-VERSION,IF-EXISTS to change. The answers are:
//
//	ok VERSION,TOKEN,VALUE...
//	held VERSION,TOKEN,VALUE...
//	error CODE REASON MESSAGE
//
// After held come "remaining", which is answered "ok MICROSECONDS", and then "commit NAME,VALUE...", "release", "markfailed" or "fail".
// An update may answer its commit with held again.
type puppet struct {
	in      io.WriteCloser
	numbers atomic.Int64
	calls   sync.Map // of each number, the channel for its answers
}

func startPuppet(command []string, env ...string) *puppet {
	cmd := exec.Command(command[0], command[1:]...) //nolint:gosec // the driver names the program
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), os.Stderr
	p := &puppet{in: must(cmd.StdinPipe())}
	answers := bufio.NewReader(must(cmd.StdoutPipe()))
	insist(cmd.Start())
	go func() {
		for line, err := answers.ReadString('\n'); err == nil; line, err = answers.ReadString('\n') {
			words := strings.Fields(line)
			call, _ := p.calls.Load(words[0])
			call.(chan []string) <- words[1:]
		}
		insist(cmd.Wait())
	}()
	return p
}

// talk is the exchange about one call, and the grant that it may bring.
type talk struct {
	records
	p       *puppet
	o       *Op
	number  string
	answers chan []string
	writes  []string
}

func (p *puppet) begin(o *Op, verb string, records []string) (*talk, []string) {
	t := &talk{p: p, o: o, number: strconv.FormatInt(p.numbers.Add(1), 10), answers: make(chan []string, 1)}
	p.calls.Store(t.number, t.answers)
	timeout, issued := "-", "-"
	if o.Deadline != 0 {
		timeout = strconv.FormatInt(max((o.Deadline-now())/ms+1, 1), 10)
	}
	if o.Date != 0 {
		issued = timeOfDay(o.Date).Format(time.RFC3339Nano)
	}
	return t, t.ask(append([]string{verb, timeout, cmp.Or(o.Once, "-"), issued}, records...)...)
}

func (t *talk) ask(words ...string) []string {
	must(fmt.Fprintln(t.p.in, t.number, strings.Join(words, " ")))
	return <-t.answers
}

// errorsByCode is the table in docs/agent.md.
var errorsByCode = map[string]error{
	"unknown": ll.ErrUnknownOutcome, "already_exists": ll.ErrAlreadyCommitted, "aborted": ll.ErrLost, "not_found": ll.ErrLost,
	"unavailable": ll.ErrUnavailable, "permission_denied": ll.ErrDenied, "out_of_range": ll.ErrFull, "resource_exhausted": ll.ErrTooLarge,
	"invalid_argument": ll.ErrInvalid, "deadline_exceeded": context.DeadlineExceeded, "canceled": context.Canceled, "mine": errMine,

	"busy": ll.ErrBusy, "condition": ll.ErrCondition, "called-off": ll.ErrCalledOff, "job-failed": ll.ErrJobFailed,
	"frozen": ll.ErrFrozen, "id-reused": ll.ErrIDReused, "too-old": ll.ErrTooOld, "too-early": ll.ErrTooEarly,
}

// take reads an answer's records or its error.
func (t *talk) take(answer []string) error {
	if answer[0] == "error" {
		return fmt.Errorf("%w: %s", cmp.Or(errorsByCode[answer[2]], errorsByCode[answer[1]], errors.ErrUnsupported), strings.Join(answer[1:], " "))
	}
	number := func(word string) *uint64 {
		if word == "-" {
			return nil
		}
		return new(must(strconv.ParseUint(word, 10, 64)))
	}
	t.records, t.writes = records{}, nil
	for i, word := range answer[1:] {
		parts := strings.SplitN(word, ",", 3)
		f := found{version: number(parts[0]), token: number(parts[1])}
		if value, has := strings.CutPrefix(parts[2], "="); has {
			f.value = append([]byte{}, value...)
		}
		t.records[t.o.Keys[i].Name] = f
	}
	return nil
}

func (t *talk) Set(name string, value []byte) { t.writes = append(t.writes, name+",="+string(value)) }
func (t *talk) Delete(name string)            { t.writes = append(t.writes, name+",-") }

func (t *talk) Remaining() time.Duration {
	return time.Duration(must(strconv.Atoi(t.ask("remaining")[1]))) * time.Microsecond
}

func (t *talk) end(_ context.Context, how string) error {
	return t.take(t.ask(append([]string{how}, t.writes...)...))
}

func lockWords(o *Op) (words []string) {
	for _, k := range o.Keys {
		words = append(words, map[bool]string{false: "s", true: "x"}[k.Exclusive]+k.Name)
	}
	return words
}

func (p *puppet) acquire(_ context.Context, o *Op) (grant, error) {
	t, answer := p.begin(o, o.Kind, lockWords(o))
	return t, t.take(answer)
}

func (p *puppet) update(_ context.Context, o *Op, job func(view) error) error {
	t, answer := p.begin(o, "update", lockWords(o))
	for answer[0] == "held" {
		if insist(t.take(answer)); job(t) == nil {
			answer = t.ask(append([]string{"commit"}, t.writes...)...)
		} else {
			answer = t.ask("fail")
		}
	}
	return t.take(answer)
}

func (p *puppet) read(_ context.Context, o *Op) (result, error) {
	t, answer := p.begin(o, strings.Replace(o.Kind, "get", "read", 1), o.names())
	return t, t.take(answer)
}

func (p *puppet) apply(_ context.Context, o *Op) (result, error) {
	var changes []string
	for _, k := range o.Keys {
		argument, floor, version := "="+string(k.raw), "-", "-"
		if k.Act == "add" {
			argument = strconv.FormatInt(k.Amount, 10)
		}
		if k.Floor != nil {
			floor = strconv.FormatInt(*k.Floor, 10)
		}
		if k.IfVer != nil {
			version = strconv.FormatUint(max(*k.IfVer, k.Pin), 10)
		}
		changes = append(changes, strings.Join([]string{k.Name, k.Act, argument, floor, version, strconv.FormatBool(k.IfExists)}, ","))
	}
	t, answer := p.begin(o, "apply", changes)
	return t, t.take(answer)
}

func (p *puppet) callOff(_ context.Context, o *Op) error {
	t, answer := p.begin(o, "calloff", nil)
	return t.take(answer)
}

func (p *puppet) close() { p.in.Close() }
