package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/claim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/audit"
)

func init() {
	register(command{
		name: "claim", group: groupDisputes, order: 45, flags: &claimCommand{},
		summary: "Write a period's late replies, outages and convictions to a file for the provider.",
		detail: "It gives them by day and by coordinator, and leaves out the time in which the witnesses, workers or gateways were down. " +
			"The file holds no record's name or value, and `verify` checks it with only the cluster file.\n\n" +
			"It adds up the hours that `archive --reply-time` has counted for the same time, and replays the rest. With a profile it signs the claim, and asks the witnesses for what the archive has yet to save.",
		example: `lockledger claim --profile cluster/reader --archive cluster/archive \
  --from 2027-01-01T00:00:00Z --to 2027-02-01T00:00:00Z --reply-time 20ms --out january.claim`,
	})
}

// A witness has stated a second this long after any moment in it.
const statedWithin = 2 * time.Second

type claimCommand struct {
	JSONFlag
	Profile   string        `env:"LOCKLEDGER_PROFILE" placeholder:"DIR" help:"The client that signs the claim."`
	Archive   string        `required:"" placeholder:"DIR" help:"An archive of the log."`
	Cluster   string        `placeholder:"FILE" help:"Work offline, and check the archive against this cluster file."`
	From      moment        `required:"" placeholder:"TIME" help:"The period's start: 2027-01-01T00:00:00Z, or 24h for that long ago."`
	To        moment        `required:"" placeholder:"TIME" help:"Its end, which is not part of it."`
	ReplyTime time.Duration `default:"50ms" help:"The contract's wait for a reply, above which a request counts as late."`
	Out       string        `required:"" placeholder:"FILE" help:"Write the claim to this new file."`
	WithoutFlag
}

// Validate is called by the parser.
func (c *claimCommand) Validate() error {
	if c.ReplyTime <= 0 {
		return errNoReplyTime
	}
	if !c.From.IsZero() && !c.To.IsZero() && service.Between(c.From.Time, c.To.Time).Len() == 0 {
		return errors.New("--from must be before --to, with a whole second between them")
	}
	return nil
}

// endBy keeps a signed claim from saying that nothing went wrong in a time that is yet to come.
func (c *claimCommand) endBy(now time.Time) error {
	if !c.To.After(now) {
		return nil
	}
	if c.To.Time = now; service.Between(c.From.Time, now).Len() == 0 {
		return errors.New("the period has not begun, so there is nothing to claim")
	}
	fmt.Fprintln(os.Stderr, "lockledger: the period has not ended, so the claim stops at the present")
	return nil
}

func (c *claimCommand) Run(ctx context.Context) error {
	if err := cmp.Or(refuseExisting(c.Out), c.endBy(time.Now())); err != nil {
		return err
	}
	file, signer, err := c.load(ctx)
	if err != nil {
		return err
	}
	if c.Cluster != "" {
		return c.write(ctx, file, signer)
	}
	return acrossChanges(ctx, file, signer, c.write)
}

func (c *claimCommand) write(ctx context.Context, file *cluster.File, signer *cluster.Member) error {
	out, err := durable.Create(c.Out) // now, since the pass can take hours
	if err != nil {
		return err
	}
	defer out.Abort()
	made, err := c.count(ctx, file, signer)
	if err != nil {
		return err
	}
	content := made.Seal(signer)
	summary, err := claim.Check(file, content)
	if err == nil {
		_, err = out.Write(content)
	}
	if out.Exclusive = true; err == nil {
		err = out.Commit()
	}
	if err != nil {
		return err
	}
	return c.report(claimed{c.Out, true, "claim", newTrusted(file), summary}, func() {
		printClaim(summary)
		fmt.Fprintf(stdout, "Saved the claim as %s.\n", oneWord(c.Out))
	})
}

// load gives no signer without a profile.
func (c *claimCommand) load(ctx context.Context) (file *cluster.File, signer *cluster.Member, err error) {
	if c.Profile != "" {
		if signer, err = (ProfileFlag{c.Profile}).member(); err != nil {
			return nil, nil, err
		}
		if !signer.Credential.Role.IsClient() {
			return nil, nil, fmt.Errorf("%s is a %s's directory, and only a client can sign a claim", c.Profile, signer.Credential.Role)
		}
		if c.Cluster == "" {
			signer = ask.CatchUp(ctx, signer)
			return signer.File, signer, nil
		}
	}
	file, err = archiveFile(c.Archive, c.Cluster)
	return file, signer, err
}

func (c *claimCommand) count(ctx context.Context, file *cluster.File, member *cluster.Member) (*claim.Claim, error) {
	kept, err := archive.OpenWhole(ctx, c.Archive, file)
	if err != nil {
		return nil, err
	}
	statements, err := kept.Statements()
	if err != nil {
		return nil, err
	}
	if c.Cluster != "" {
		member = nil
	}
	if member != nil {
		time.Sleep(time.Until(c.To.Time) + statedWithin)
		err := addStatements(ctx, statements, member)
		if ask.CatchUp(ctx, member).File.Set() > file.Set() { // the new witnesses have statements too
			return nil, verify.ErrUnknownSet
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, "lockledger: the claim rests on the archive alone:", err)
			member = nil
		}
	}
	counter := &audit.Counter{Archive: kept, Member: member, Statements: statements, Terms: audit.Terms{ReplyTime: c.ReplyTime, From: c.From.Time, To: c.To.Time, Without: c.WithoutKey}}
	stop := showBar("replaying the log", counter.Progress)
	made, forged, err := counter.Claim(ctx)
	if stop(); err != nil {
		return nil, err
	}
	if forged != nil {
		fmt.Fprintf(os.Stderr, "lockledger: %v\n`lockledger audit` saves the proof, and gives it to the witnesses.\n", forged)
	}
	c.warnUnused(made.Without)
	return made, nil
}
