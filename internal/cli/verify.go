package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/anyformat"
	"github.com/lockledger/lockledger/internal/format1"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/claim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/exhibit"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/book"
)

func init() {
	register(command{
		name: "verify", group: groupDisputes, order: 20, flags: &verifyCommand{},
		summary: "Check evidence, a grant's or a peek's proof, an exhibit, a claim, a statement or an archive offline, and say what it shows.",
		detail:  "It needs only the cluster file, and talks to nobody. It exits 0 if every file verifies, 1 if one does not, and otherwise 3 if only a later release can judge one.",
		example: "lockledger verify --cluster cluster/cluster.json evidence/*",
	})
}

type verifyCommand struct {
	JSONFlag
	Cluster string   `required:"" placeholder:"FILE" help:"The cluster file."`
	Files   []string `arg:"" name:"file" sep:"none" help:"Evidence, the bytes of Grant.Proof, an exhibit, a claim, the file of statement or job, or an archive's directory. A dash reads standard input."`
}

// verified is the JSON of verify. A grant's proof has the kind "grant".
type verified struct {
	File    string   `json:"file"`
	Valid   bool     `json:"valid"`
	Problem string   `json:"problem,omitempty"`
	Kind    string   `json:"kind,omitempty"`
	Cluster *trusted `json:"cluster,omitempty"`
	*evidence.Verdict
	Entries   []provenEntry    `json:"entries,omitempty"`
	Job       *exhibit.Job     `json:"job,omitempty"`
	Peek      *provedPeek      `json:"peek,omitempty"`
	Statement *provedStatement `json:"statement,omitempty"`
	Writes    *provedJob       `json:"job_writes,omitempty"`

	print func()         // for those three
	claim *claim.Summary // which has JSON of its own
}

// trusted names the cluster file that a check rests on. It vouches only for itself.
type trusted struct {
	ID      sig.Hash      `json:"id"`
	Owner   sig.PublicKey `json:"owner"`
	Version uint32        `json:"version"`
}

func newTrusted(f *cluster.File) *trusted { return &trusted{f.ID, f.Owner, f.Version} }

func (t *trusted) print() {
	fmt.Fprintf(stdout, "Checked with version %d of the file of cluster %v,\nwhich the owner %v signed.\n", t.Version, t.ID, t.Owner)
}

func (c *verifyCommand) Run(ctx context.Context) error {
	f, err := profiles.Load(c.Cluster)
	if errors.Is(err, cluster.ErrLaterRelease) {
		return c.cannotJudge(c.Cluster, err)
	} else if err != nil {
		return err
	}
	var outcome error
	for n, path := range c.Files {
		if len(c.Files) > 1 && !c.JSON {
			fmt.Fprintf(stdout, "\n%s:\n", oneWord(path))
		}
		err := c.verify(ctx, f, path)
		switch {
		case err == nil:
		case errors.Is(err, exitCannotJudge):
			outcome = cmp.Or(outcome, err)
		case n == len(c.Files)-1 || ctx.Err() != nil:
			return err
		default: // said at once, under the file's name
			outcome = exitWith(exitFailure, err)
		}
	}
	return outcome
}

func (c *verifyCommand) verify(ctx context.Context, f *cluster.File, path string) error {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return c.verifyArchive(ctx, f, path)
	}
	type outcome struct {
		result *verified
		err    error
	}
	checked, err := readInput(ctx, path, func(in io.Reader) (o outcome, _ error) {
		buffered := bufio.NewReader(in)
		if o.result, o.err = verifyBooks(f, buffered); o != (outcome{}) {
			return o, nil
		}
		content, err := evidenceIn(buffered, path)
		if err == nil {
			o.result, o.err = verifyFile(f, content)
		}
		return o, err
	})
	if err != nil {
		return err
	}
	result, err := checked.result, checked.err
	if later := needsLaterRelease(f, err); later != nil {
		return c.cannotJudge(path, later)
	} else if err != nil {
		return errors.Join(c.report(verified{File: path, Problem: err.Error()}, func() {}), fmt.Errorf("%s does not verify: %w", path, err))
	}
	result.File, result.Cluster = path, newTrusted(f)
	if result.claim != nil {
		return c.report(claimed{path, true, result.Kind, result.Cluster, result.claim}, func() {
			fmt.Fprintln(stdout, "Valid claim.")
			printClaim(result.claim)
			result.Cluster.print()
		})
	}
	return c.report(result, func() {
		switch {
		case result.print != nil:
			result.print()
		case result.Verdict != nil:
			printVerdict(result.Verdict)
		case result.Job != nil:
			fmt.Fprintln(stdout, "Valid exhibit. A majority of witnesses certified every step, and the frames in which the worker gave its times.")
			printJob(result.Job, nil)
			fmt.Fprintln(stdout, "There may have been other attempts. A maker can leave any out, and no exhibit has one that was answered without a ticket, "+
				"such as a repeat while its records were held. `audit --job` lists those from the shard's log.")
		default:
			printEntries(result.Entries)
		}
		result.Cluster.print()
	})
}

func verifyFile(f *cluster.File, content []byte) (*verified, error) {
	if anyformat.IsEvidence(content) {
		v, err := anyformat.CheckEvidence(f, content)
		if err != nil {
			return nil, err
		}
		return &verified{Valid: true, Kind: string(v.Kind), Verdict: v}, nil
	}
	if claim.Is(content) {
		summary, err := claim.Check(f, content)
		return &verified{Valid: true, Kind: "claim", claim: summary}, err
	}
	if bytes.HasPrefix(content, []byte(wire.PeekMagic)) {
		return verifyPeek(f, content)
	}
	if exhibit.Is(content) {
		job, err := exhibit.Check(f, content)
		return &verified{Valid: true, Kind: "exhibit", Job: job}, err
	}
	result := &verified{Valid: true, Kind: "grant"}
	if format1.IsProof(content) {
		f := f.OfSet(0)
		entries, err := format1.CheckProof(f, content)
		for i := range entries {
			result.Entries = append(result.Entries, describeFormat1(f, &entries[i]))
		}
		return result, err
	}
	if !bytes.HasPrefix(content, []byte(wire.ProofMagic)) {
		return nil, errUnknownFormat
	}
	proof, err := verify.Proof(f, content)
	if err != nil {
		return nil, err
	}
	for i := range proof.Entries {
		result.Entries = append(result.Entries, describeShown(f, &proof.Entries[i]))
	}
	return result, nil
}

func printVerdict(v *evidence.Verdict) {
	fmt.Fprintf(stdout, "Valid %s: %v\n%s\nThis rests on %s\n", v.Kind, v.Charge, v.Summary, v.RestsOn)
}

func (c *verifyCommand) verifyArchive(ctx context.Context, file *cluster.File, path string) error {
	a := audit.New(file, audit.Terms{})
	kept, err := archive.Open(path, file)
	if err == nil {
		kept, a.Check, err = kept.Checked()
	}
	if err == nil {
		_, err = kept.Statements()
	}
	if err == nil {
		err = a.Archive(ctx, kept, nil)
	}
	var booked *book.Checked
	if err == nil {
		booked, err = book.Check(ctx, kept)
	}
	if later := needsLaterRelease(file, err); later != nil && a.Forged() == nil {
		return c.cannotJudge(path, later)
	}
	if err = errors.Join(err, a.Forged()); err != nil {
		err = fmt.Errorf("%s does not verify: %w", path, err)
	}
	result := newAudited(a.Report(), err)
	result.File, result.Kind, result.Cluster, result.Report = path, "archive", newTrusted(file), nil
	return errors.Join(err, c.report(result, func() {
		printRuns(result.Runs)
		if err == nil {
			fmt.Fprintln(stdout, "Valid archive. Every batch was signed by a coordinator, certified by a majority of witnesses, and keeps the lock rules.")
			if slices.ContainsFunc(result.Runs, func(r audit.Run) bool { return r.First > 1 }) {
				fmt.Fprintln(stdout, "Nobody signed a saved state that starts a run. Its records are proved only once a later batch has a step on them.")
			}
			printBook(booked)
			result.Cluster.print()
		}
	}))
}
