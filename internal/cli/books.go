package cli

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/host/bookclient"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/book"
)

// This file has what statement and job share.

// BookFlags is embedded by both.
type BookFlags struct {
	Archive string `placeholder:"DIR" help:"An archive of the log, with or without a book."`
	Books   string `env:"LOCKLEDGER_BOOKS" placeholder:"ADDR" help:"Without --archive: ask the archive that serves its book here, with the profile's key."`
	Profile string `env:"LOCKLEDGER_PROFILE" placeholder:"DIR" help:"With --archive: also ask the witnesses for what it has yet to save."`
	Cluster string `placeholder:"FILE" help:"With --archive: work offline, and check it against this cluster file."`
}

func (f BookFlags) checkBook() error {
	if f.Archive == "" && (f.Books == "" || f.Profile == "" || f.Cluster != "") {
		return errors.New("give --archive, or else --books and --profile without --cluster")
	}
	return profiles.CheckBooks(f.Books)
}

// past answers questions about it.
type past interface {
	File() *cluster.File
	Statement(context.Context, books.Question, func(*books.Line) error) (*books.Reach, error)
	Jobs(ctx context.Context, id string, proved bool) ([]books.Job, *books.Reach, error)
}

// past also reports whether the cluster can be asked.
func (f BookFlags) past(ctx context.Context) (_ past, online bool, err error) {
	var member *cluster.Member
	var file *cluster.File
	switch {
	case f.Archive == "":
		member, err = ProfileFlag{f.Profile}.client(ctx)
		return bookclient.Client{Member: member, Address: f.Books}, true, err
	case f.Profile == "" || f.Cluster != "":
		file, err = archiveFile(f.Archive, f.Cluster)
	default:
		if member, err = (ProfileFlag{f.Profile}).unconfined(ctx); err == nil {
			file = member.File
		}
	}
	if err != nil {
		return nil, false, err
	}
	kept, err := archive.OpenWhole(ctx, f.Archive, file)
	if err != nil {
		return nil, false, err
	}
	r := &book.Reader{Archive: kept, Member: member}
	if member != nil {
		if failures := r.Probe(ctx); r.Member == nil {
			fmt.Fprintln(os.Stderr, "lockledger: the answer rests on the archive alone:", failures[0])
		} else if len(failures) > 0 {
			fmt.Fprintln(os.Stderr, "lockledger: for some shards the answer has only the archive's log:", errors.Join(failures...))
		}
	}
	return localPast{r}, r.Member != nil, nil
}

// localPast shows its progress.
type localPast struct{ *book.Reader }

func (p localPast) File() *cluster.File { return p.Archive.File() }

func (p localPast) Statement(ctx context.Context, q books.Question, each func(*books.Line) error) (*books.Reach, error) {
	defer showBar("replaying the log", p.Progress)()
	p.CatchUp(ctx, q.Name, q.Period)
	reach, err := p.Reader.Statement(ctx, q, each)
	if err == nil {
		p.Forget()
	}
	return reach, err
}

func (p localPast) Jobs(ctx context.Context, id string, proved bool) ([]books.Job, *books.Reach, error) {
	defer showBar("replaying the log", p.Progress)()
	p.CatchUp(ctx, wire.OncePrefix+id, books.Period{})
	jobs, reach, err := p.Reader.Jobs(ctx, id, proved)
	if err == nil {
		p.Forget()
	}
	return jobs, reach, err
}

func instantOf(unixNano int64) time.Time { return time.Unix(0, unixNano).UTC() }

// describeReach is the start of a sentence.
func describeReach(r *books.Reach) string {
	if r.Mark.Batch == 0 {
		return fmt.Sprintf("There is no log of shard %d yet", r.Shard)
	}
	return fmt.Sprintf("The log of shard %d was read up to batch %d, which reaches %s UTC", r.Shard, r.Mark.Batch, instantOf(r.Time).Format(millisLayout))
}

// describeShortfall follows the words "there is no log".
func describeShortfall(reach *books.Reach, lacks books.Shortfall) string {
	var missing []string
	for _, gap := range lacks.Gaps {
		missing = append(missing, describeGap(gap))
	}
	if lacks.Behind {
		missing = append(missing, "after "+instantOf(reach.Time).Format(millisLayout)+" UTC, or none yet in which a transfer that was then under way ends")
	}
	return strings.Join(missing, ", or ")
}

func describeGap(gap books.When) string {
	if gap.Earliest <= 1 {
		return "before " + instantOf(gap.Latest).Format(secondsLayout) + " UTC"
	}
	return fmt.Sprintf("from about %s to %s UTC", instantOf(gap.Earliest).Format(secondsLayout), instantOf(gap.Latest).Format(secondsLayout))
}

func describeLineTime(w books.When) string {
	switch {
	case w.Earliest == 0:
		return instantOf(w.Latest).Format(millisLayout) + " (or earlier)"
	case w.Earliest < w.Latest:
		return describeBounds(instantOf(w.Earliest), instantOf(w.Latest))
	}
	return instantOf(w.Latest).Format(millisLayout)
}

func describeIDs(l *books.Line) string {
	ids := l.IDs()
	for i := range ids {
		ids[i] = oneWord(ids[i])
	}
	if l.Partial {
		ids = append(ids, "(partial)")
	}
	if len(ids) == 0 {
		return "-"
	}
	return strings.Join(ids, ",")
}

// changeOf is what a write has added, if its values are amounts as `add` takes them. Otherwise it is empty.
func changeOf(w *books.Write) string {
	var amounts [2]big.Int
	for i, value := range [][]byte{w.Old, w.New} {
		n, err := strconv.ParseInt(strings.TrimSuffix(string(value), "\n"), 10, 64)
		if amounts[i].SetInt64(n); err != nil && value != nil {
			return ""
		}
	}
	return amounts[1].Sub(&amounts[1], &amounts[0]).String()
}

// appendCommitFields appends, each with a comma, the JSON fields that all writes of a commit share.
// Saved statements hold these bytes, so a change needs a new version of their format.
func appendCommitFields(b []byte, l *books.Line) []byte {
	switch stamp := func(t int64) []byte { return instantOf(t).AppendFormat(nil, time.RFC3339Nano) }; {
	case l.Earliest == 0:
		b = append(appendField(b, "time", stamp(l.Latest)), `"or_earlier":true,`...)
	case l.Earliest < l.Latest:
		b = appendField(appendField(b, "time", stamp(l.Earliest)), "latest", stamp(l.Latest))
	default:
		b = appendField(b, "time", stamp(l.Latest))
	}
	b = appendField(appendIDs(b, l.IDs()), "key", []byte(l.Key.String()))
	if l.Partial {
		b = append(b, `"partial":true,`...)
	}
	return b
}

// appendValueFields is appendCommitFields for those of one write. The last has no comma.
func appendValueFields(b []byte, w *books.Write) []byte {
	b = appendField(appendField(b, "old", w.Old), "new", w.New)
	if w.Version() > maxExact {
		return fmt.Appendf(b, `"version":"%d"`, w.Version())
	}
	return strconv.AppendUint(append(b, `"version":`...), w.Version(), 10)
}
