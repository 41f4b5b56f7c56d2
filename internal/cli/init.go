package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func init() {
	register(command{
		name: "init", group: groupDeploy, order: 20, flags: &initCommand{},
		summary: "Make a new cluster for real hosts.",
		detail: "The owner runs it with --owner, offline. That signs the cluster file, and writes for each node a directory " +
			"under --out, with nothing secret in it, to be copied beside that node's key.\n\n" +
			"Each witness's site then runs it with --dir, once, to make the first data. That spends the nonce which keygen left beside the key. " +
			"A witness that loses its data later is simply started, and refills from the others.",
		example: `lockledger init --owner owner --out public \
  --witness oslo,10.0.1.5:7400,$OSLO_KEY \
  --witness rome,10.0.2.5:7400,$ROME_KEY \
  --witness bern,10.0.3.5:7400,$BERN_KEY \
  --coordinator provider-1,10.0.9.5:7400,$PROVIDER_KEY
lockledger init --dir /var/lib/lockledger/witness   # at each site`,
	})
}

type initCommand struct {
	Owner       string        `placeholder:"DIR" help:"Directory with the owner's key, which will keep the cluster file too."`
	Out         string        `placeholder:"DIR" help:"Where to write the nodes' directories."`
	Witness     []nodeFlag    `sep:"none" placeholder:"NAME,HOST:PORT,KEY[,SITE]" help:"A witness. Those with the same SITE split that site's shards between them. A cluster has an odd number of sites, from 3 to 15."`
	Coordinator []nodeFlag    `sep:"none" placeholder:"NAME,HOST:PORT,KEY" help:"A coordinator."`
	Shards      int           `default:"1" help:"From 1 to 64. Only a backup and a restore can change it."`
	Retention   time.Duration `default:"1h" help:"How long a dated Once id is remembered."`
	Tolerance   time.Duration `default:"3ms" help:"How long a coordinator can hold a write back: the round trip from it to the nearest majority of witnesses, plus 2ms."`
	NonceFlag

	Dir string `placeholder:"DIR" help:"A witness's directory, in which to make the first data."`
}

type nodeFlag struct {
	cluster.Node
	site string
}

func (n *nodeFlag) UnmarshalText(text []byte) error {
	fields := strings.Split(string(text), ",")
	if len(fields) != 3 && len(fields) != 4 {
		return fmt.Errorf("%q is not NAME,HOST:PORT,KEY", text)
	}
	for i := range fields {
		fields[i] = strings.TrimSpace(fields[i])
	}
	n.Name, n.Address, n.site = fields[0], fields[1], fields[0]
	if len(fields) == 4 {
		n.site = fields[3]
	}
	return n.Key.UnmarshalText([]byte(fields[2]))
}

// Validate is called by the parser.
func (c *initCommand) Validate() error {
	planned := c.Owner != "" && c.Out != "" && len(c.Witness) > 0 && len(c.Coordinator) > 0
	unplanned := c.Owner == "" && c.Out == "" && len(c.Witness) == 0 && len(c.Coordinator) == 0 && len(c.Nonce) == 0
	if c.Dir == "" && planned || c.Dir != "" && unplanned {
		return checkTolerance(c.Tolerance)
	}
	return errors.New("give --owner, --out, --witness and --coordinator to make a cluster, or --dir alone at a witness's site")
}

func (c *initCommand) Run() error {
	if c.Dir != "" {
		return c.makeData()
	}
	owner, unlock, err := lockOwner(c.Owner)
	if err != nil {
		return err
	}
	defer unlock()
	path := filepath.Join(c.Owner, cluster.FileName)
	if exists(path) {
		return fmt.Errorf("%s already has a cluster; add to it with `lockledger enrol`, or use another directory", c.Owner)
	}
	f, err := c.plan()
	if err != nil {
		return err
	}
	f.Sign(owner)
	if _, err := f.Marshal(); err != nil {
		return err
	}
	if _, err := c.checkNonces(f); err != nil {
		return err
	}
	write, err := c.issue(f, f.Nodes(), owner, c.Out)
	if err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	if err := profiles.Save(f, path); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Made the cluster %s.\nCopy the files in %s beside each node's key. For a witness, then run `lockledger init --dir DIR` there.\n",
		f.ID, filepath.Join(c.Out, "NAME"))
	return nil
}

// bySite groups witnesses by their sites, in the order in which those first appear.
func bySite(witnesses []nodeFlag) (names []string, sites [][]cluster.Node) {
	for _, w := range witnesses {
		if !slices.Contains(names, w.site) {
			names, sites = append(names, w.site), append(sites, nil)
		}
		i := slices.Index(names, w.site)
		sites[i] = append(sites[i], w.Node)
	}
	return names, sites
}

func (c *initCommand) plan() (*cluster.File, error) {
	names, sites := bySite(c.Witness)
	var coordinators []cluster.Node
	for _, n := range c.Coordinator {
		coordinators = append(coordinators, n.Node)
	}
	if err := cluster.CheckSize(len(sites), len(coordinators), c.Shards); err != nil {
		return nil, err
	}
	for i, site := range sites {
		if len(site) > c.Shards {
			return nil, fmt.Errorf("the site %q has %d witnesses, so one would have no shard; raise --shards", names[i], len(site))
		}
	}
	f := cluster.New(coordinators, sites, c.Shards)
	f.Retention, f.Tolerance = c.Retention, c.Tolerance
	return f, nil
}

func (c *initCommand) makeData() error {
	return firstData(c.Dir, func(f *cluster.File) error {
		if f.Incarnation > 0 {
			return fmt.Errorf("this cluster starts from a backup; run `lockledger restore BACKUP --dir %s`", c.Dir)
		}
		return nil
	})
}
