package cli

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/nonce"
)

func init() {
	register(command{
		name: "nonce", group: groupData, order: 35, flags: &nonceCommand{},
		summary: "Print a witness's nonce, which the owner needs for a restore.",
		detail: "The owner signs over it, and making the witness's first data spends it. So sites that start over from old files cannot issue old tokens again. " +
			"Until then it prints the same nonce each time. The witness may be running.\n\n" +
			"The nonce is no secret, but never copy or back up its file.",
		example: "lockledger nonce --dir /var/lib/lockledger/witness",
	})
}

type nonceCommand struct {
	Dir string `required:"" placeholder:"DIR" help:"The witness's directory, with its key."`
	JSONFlag
}

func (c *nonceCommand) Run() error {
	if _, err := profiles.LoadKey(c.Dir); err != nil {
		return err
	}
	drawn, err := nonce.Draw(c.Dir)
	if err != nil {
		return err
	}
	return c.report(map[string]any{"nonce": drawn}, func() { fmt.Fprintln(stdout, drawn) })
}

// NonceFlag is embedded by the commands with which the owner signs a new cluster.
type NonceFlag struct {
	Nonce []siteNonce `sep:"none" placeholder:"NAME,NONCE" help:"With --out: what lockledger nonce printed at a witness's site. A witness whose key is fresh from keygen needs none."`
}

type siteNonce struct {
	witness string
	nonce   sig.Hash
}

func (n *siteNonce) UnmarshalText(text []byte) error {
	name, value, _ := strings.Cut(string(text), ",")
	if n.witness = strings.TrimSpace(name); n.nonce.UnmarshalText([]byte(strings.TrimSpace(value))) != nil {
		return fmt.Errorf("%q is not NAME,NONCE, with the 64 hex digits that `lockledger nonce` printed", text)
	}
	return nil
}

// checkNonces returns the witnesses of f that cannot make first data, since they have no nonce and have served in an earlier cluster.
// It fails unless the others are a majority of each shard, which the cluster needs to open.
func (c *NonceFlag) checkNonces(f *cluster.File, earlier ...*cluster.File) (refilling []string, _ error) {
	given := map[string]bool{}
	for _, n := range c.Nonce {
		switch {
		case !slices.ContainsFunc(f.Witnesses(), func(w cluster.Node) bool { return w.Name == n.witness }):
			return nil, fmt.Errorf("--nonce names %q, which is not a witness of the new cluster", n.witness)
		case given[n.witness]:
			return nil, fmt.Errorf("--nonce names %s twice", n.witness)
		}
		given[n.witness] = true
	}
	lacks := func(w cluster.Node) bool {
		return !given[w.Name] && slices.ContainsFunc(earlier, func(old *cluster.File) bool { return old.ServerRole(w.Key) == cluster.Witness })
	}
	for _, w := range f.Witnesses() {
		if lacks(w) {
			refilling = append(refilling, w.Name)
		}
	}
	for _, shard := range f.Shards {
		if len(slices.DeleteFunc(slices.Clone(shard.Witnesses), lacks)) < shard.Quorum() {
			return nil, fmt.Errorf("there is no nonce for %s. Run `lockledger nonce --dir DIR` at each witness's site, and give each as --nonce NAME,NONCE. "+
				"A majority of each shard's witnesses is enough", strings.Join(refilling, ", "))
		}
	}
	return refilling, nil
}

// issue signs the files of some nodes, and returns what writes them under out: the cluster file, each one's certificate, and the permit for its nonce.
func (c *NonceFlag) issue(f *cluster.File, nodes []cluster.Node, owner sig.Signer, out string) (write func() error, _ error) {
	var writes []func() error
	for _, n := range nodes {
		dir := filepath.Join(out, n.Name)
		if err := checkOut(dir, n.Key); err != nil {
			return nil, err
		}
		signed, err := profiles.Sign(f, owner, n.Key, f.ServerRole(n.Key), "", cluster.Rights{})
		if err != nil {
			return nil, err
		}
		writes = append(writes, func() error { return signed.Save(dir) })
		if i := slices.IndexFunc(c.Nonce, func(s siteNonce) bool { return s.witness == n.Name }); i >= 0 {
			permit := f.Permit(owner, n.Key, c.Nonce[i].nonce)
			writes = append(writes, func() error { return nonce.SavePermit(dir, permit) })
		}
	}
	return func() (err error) {
		for i := 0; err == nil && i < len(writes); i++ {
			err = writes[i]()
		}
		return err
	}, nil
}
