package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/backup"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

func init() {
	register(command{
		name: "restore", group: groupData, order: 40, flags: &restoreCommand{},
		summary: "Start a new cluster from a backup, without rewinding any token.",
		detail: "It checks the witnesses' signatures, and keeps values, versions, Once ids and revocations. The cluster gets a new id, and an incarnation above all that the owner's " +
			"directory has signed, so its tokens are above every earlier one. Stop the old cluster first.\n\n" +
			"With --local it makes a directory for `lockledger up`. For real hosts each witness's site first sends the owner its nonce. The owner runs it with --out, offline, and then " +
			"each site with --dir. With the file alone, it checks the backup and changes nothing.",
		example: `lockledger restore monday.backup --owner cluster/owner --local restored
lockledger up --dir restored

lockledger restore monday.backup --archive cluster/archive --cut 1204-9f3c2a71d0b4e655   # see what that keeps
lockledger restore monday.backup --archive cluster/archive --to-end --owner cluster/owner --local restored

lockledger nonce --dir /var/lib/lockledger/witness                   # each site
lockledger restore monday.backup --owner owner --out public \
  --nonce oslo,$OSLO --nonce rome,$ROME --nonce bern,$BERN           # the owner
lockledger restore monday.backup --dir /var/lib/lockledger/witness   # each site`,
	})
}

type restoreCommand struct {
	File    string `arg:"" help:"The backup."`
	Owner   string `placeholder:"DIR" help:"Directory with the owner's key, which remembers the incarnations so far."`
	Cluster string `placeholder:"FILE" help:"Any member's cluster.json, to show that the backup is of your cluster. The owner's directory shows that too."`
	Local   string `xor:"target" placeholder:"DIR" help:"A new directory, for a cluster on this machine."`
	Out     string `xor:"target" placeholder:"DIR" help:"Where to write the files for real hosts."`
	Dir     string `xor:"target" placeholder:"DIR" help:"A witness's directory, with the owner's new files and no data."`

	ReplayFlags

	Witness     []nodeFlag `sep:"none" placeholder:"NAME,HOST:PORT,KEY[,SITE]" help:"With --out: the witnesses, if they change."`
	Coordinator []nodeFlag `sep:"none" placeholder:"NAME,HOST:PORT,KEY" help:"With --out: the coordinators, if they change."`
	Shards      int        `placeholder:"N" help:"The number of shards, if it changes."`
	Above       *uint16    `placeholder:"N" help:"The highest incarnation so far, if the owner's directory is new, or to give up a restore that its sites never loaded."`
	NonceFlag

	Move          bool `help:"Refuse a backup unless its cluster is the owner's present one and was sealed, so that no write is left behind and the old cluster never serves again."`
	ForgetDeleted bool `help:"Forget deleted records at once, and not only after the retention. Their names then count as new."`
}

// Validate is called by the parser.
func (c *restoreCommand) Validate() error {
	signs := c.Local != "" || c.Out != ""
	switch {
	case signs && c.Owner == "":
		return errors.New("give --owner, such as cluster/owner: it knows which tokens have been issued. If it is lost, make one with `lockledger keygen`, and give --above")
	case !signs && (c.Owner != "" || c.Shards != 0 || c.ForgetDeleted):
		return errors.New("--owner, --shards and --forget-deleted go with --local, for this machine, or --out, for real hosts")
	case c.Out == "" && len(c.Witness)+len(c.Coordinator)+len(c.Nonce) > 0:
		return errors.New("--witness, --coordinator and --nonce go with --out")
	}
	return c.check()
}

func (c *restoreCommand) Run(ctx context.Context) error {
	defer node.TuneCollector()()
	if c.Dir != "" {
		return c.site(ctx)
	}
	if exists(filepath.Join(c.Owner, standInName)) && c.Owner != "" {
		return fmt.Errorf("%s only stands in for the owner of one local cluster, and cannot know which tokens have been issued; give the --owner that cluster was restored with", c.Owner)
	}
	b, err := c.open(ctx)
	if err != nil {
		return err
	}
	if c.Owner == "" {
		c.describe(b, c.Cluster != "")
		fmt.Fprintln(stdout, "Nothing has been restored. For that, see `lockledger restore --help`.")
		return nil
	}
	owner, unlock, err := lockOwner(c.Owner)
	if err != nil {
		return err
	}
	defer unlock()
	known, err := c.loadBasis(b.File, owner)
	if err != nil {
		return err
	}
	ours, err := c.recognise(b.File, known)
	if err != nil {
		return err
	}
	if err := cmp.Or(c.checkMove(b, known), c.checkCurrent(known)); err != nil {
		return err
	}
	c.describe(b, ours)
	fmt.Fprintf(stdout, "The new cluster's retention is %v.\n", known.retention)
	if c.ForgetDeleted {
		b.ForgetDeleted()
	}
	if c.Local != "" {
		return c.local(b, known)
	}
	return c.hosts(b, known)
}

func (c *restoreCommand) open(ctx context.Context) (b *backup.Backup, err error) {
	var f *cluster.File
	var known []*cluster.File
	if c.Cluster != "" {
		if f, err = profiles.Load(c.Cluster); err != nil {
			return nil, err
		}
		known = append(known, f)
	}
	if c.Archive == "" {
		b, err = backup.Open(c.File)
	} else {
		if signed, err := ownerdir.LoadLineage(c.Owner); err == nil { // Run says what is wrong with an owner's directory
			known = append(known, signed.All()...)
		}
		b, err = c.replay(ctx, c.File, known)
	}
	if err == nil && f != nil && !f.Includes(b.File) && !b.File.Includes(f) {
		err = fmt.Errorf("%s is not a backup of the cluster in %s, but of the cluster %v with the owner %v", c.File, c.Cluster, b.File.ID, b.File.Owner)
	}
	if err == nil && c.Move && b.State != cluster.Sealed {
		err = fmt.Errorf("%s is not of a sealed cluster, which may have taken writes since; run `lockledger freeze --seal`, and take another", c.File)
	}
	return b, err
}

// describe calls a backup whole only on the word of its witnesses.
func (c *restoreCommand) describe(b *backup.Backup, ours bool) {
	if b.Witnesses == 0 {
		fmt.Fprintf(stdout, "%s is UNSIGNED: %s.\nIt has format 1, so a changed value would not show. If it was taken after the upgrade, it has been altered.\n"+
			"Its SHA-256 is %v; compare that with what `backup --json` printed.\n", c.File, describeBackup(b), b.Sum)
	} else {
		fmt.Fprintf(stdout, "%s is whole: %s.\nWitnesses that vouch for it: %d of %d.\n", c.File, describeBackup(b), b.Witnesses, len(b.File.Shards[0].Witnesses))
	}
	if !ours {
		fmt.Fprintf(stdout, "It is of the cluster %v,\nwith the owner %v.\nAnybody can make a cluster: to check that this is yours, give --cluster with any member's cluster.json.\n", b.File.ID, b.File.Owner)
	}
	printCut(b)
	if b.Salvaged {
		printSalvaged(stdout, b.Doubts)
	}
}
