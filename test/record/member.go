package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

// The driver confines the profile "member" to these: the accounts, and about half of the ids.
const memberRecords, memberIDs = "a/", "job0/"

var (
	// othersText is in every other record's name, every other id and every value but a number.
	othersText = regexp.MustCompile(`\b[bjmnr]/\d+[AB]?/[{k]|job1/\d|v:(k\d|job\d)`)
	longWord   = regexp.MustCompile(`[\w+/]{40,}=*`)
)

// asMember asks the served book for a statement and for a job with a confined key, and for two that are not its own.
func (b books) asMember(ctx context.Context) {
	name := fmt.Sprintf("%s%d/{t%d}", memberRecords, rand.IntN(3), rand.IntN(10))
	from := now() - rand.Int64N(3*sec)
	o := &Op{ID: b.id(), Kind: "stream", How: "member", Prefix: name, Call: 1, Got: from}
	o.Client = o.ID
	asked := now()
	lines, err := b.askAsMember(ctx, o, "statement", name, "--from", timeOfDay(from).Format(time.RFC3339Nano))
	if err != nil {
		return
	}
	emit(o)
	given, id := 0, ""
	for line := range bytes.Lines(lines) {
		w := written{Name: name}
		insist(json.Unmarshal(line, &w))
		if given++; w.Once != "" {
			id = w.Once
		}
		emit(b.line(o, given, w))
	}
	emit(&Op{ID: b.id(), Client: o.ID, Kind: "upto", Call: asked, Got: now(), Nth: given})
	if id == "" {
		return
	}
	if printed, err := b.askAsMember(ctx, &Op{ID: b.id()}, "job", id); err == nil {
		b.jobsWrites(parseJob(printed), id, "member", memberRecords)
	}
	_, _ = b.askAsMember(ctx, &Op{ID: b.id()}, "job", strings.Replace(id, memberIDs, "job1/", 1))
	_, _ = b.askAsMember(ctx, &Op{ID: b.id()}, "statement", "r"+name[1:])
}

// askAsMember also writes down whether the question was allowed, and anything of others' in the answer or its proofs.
func (b books) askAsMember(ctx context.Context, o *Op, what, name string, flags ...string) ([]byte, error) {
	q := &Op{ID: b.id(), Kind: "question", Prefix: name, Call: now(), Err: "ok"}
	printed, err := b.ask(ctx, o, append([]string{what, name}, flags...)...)
	if q.Got, q.Msg = now(), o.Msg; strings.Contains(o.Msg, "not allowed") {
		q.Err = "denied"
	} else if err != nil {
		q.Err = "other"
	}
	path := b.dir + "/proofs/" + o.ID + ".proof"
	saved, _ := os.ReadFile(path)
	if q.Names = leaks(slices.Concat(printed, saved)); err != nil || rand.IntN(10) > 0 {
		_ = os.Remove(path)
	}
	emit(q)
	return printed, err
}

// leaks searches a text, and each of its words that is in base64 or hexadecimal.
func leaks(text []byte) (found []string) {
	texts := []string{string(text)}
	for _, word := range longWord.FindAllString(texts[0], -1) {
		fromBase64, _ := base64.StdEncoding.DecodeString(word)
		fromHex, _ := hex.DecodeString(word)
		texts = append(texts, string(fromBase64), string(fromHex))
	}
	for _, t := range texts {
		found = append(found, othersText.FindAllString(t, 1)...)
	}
	return found
}

// members: a confined key is answered about its own names alone, and shown nothing of others'.
func (c *checker) members() {
	for _, o := range c.ops {
		if o.Kind != "question" {
			continue
		}
		c.counts["a member's questions "+o.Err]++
		own := strings.HasPrefix(o.Prefix, memberRecords) || strings.HasPrefix(o.Prefix, memberIDs)
		if own && o.Err == "denied" || !own && o.Err == "ok" {
			c.bad("a member's rights are not kept to", "%v %s: %s", o, o.Prefix, o.Msg)
		}
		if len(o.Names) > 0 {
			c.bad("a member is shown what is not its own", "%v %s: %q", o, o.Prefix, o.Names)
		}
	}
}
