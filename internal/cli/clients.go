package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

func init() {
	register(command{
		name: "clients", group: groupDeploy, order: 31, flags: &clientsCommand{},
		summary: "List the enrolled clients, with their prefixes and when they expire.",
		detail: "The owner runs it, offline. It shows each key's latest certificate, and those that expire soonest come first. " +
			"A key counts as revoked once the owner has signed that order, even if nobody has handed it in.",
		example: "lockledger clients --owner owner",
	})
}

type clientsCommand struct {
	OwnerFlag
	JSONFlag
}

// enrolledClient is a key with its latest certificate. Read and Write are as prefixesOf gives them.
type enrolledClient struct {
	Key sig.PublicKey `json:"key"`
	ownerdir.Enrolment
	State string `json:"state"`
}

const valid = "valid"

// standingOf says whether a certificate still counts, if its key is not revoked.
func standingOf(f *cluster.File, e *ownerdir.Enrolment) string {
	switch {
	case e.Issuer != sig.PublicKey{} && e.Issuer != f.Owner && !slices.Contains(f.Issuers, e.Issuer):
		return "retired"
	case !e.Expires.IsZero() && !time.Now().Before(e.Expires):
		return "expired"
	}
	return valid
}

func (c *clientsCommand) Run() error { return c.sign(c.list) }

func (c *clientsCommand) list(f *cluster.File, _ sig.Signer) error {
	keys, err := ownerdir.Enrolled(c.Owner, f)
	if err != nil {
		return err
	}
	clients := []enrolledClient{}
	for _, key := range keys {
		e, err := ownerdir.LastEnrolment(c.Owner, f, key)
		if err != nil {
			return err
		}
		client := enrolledClient{key, e, standingOf(f, &e)}
		if client.Read, client.Write = prefixesOf(&e); ownerdir.HasOrder(c.Owner, key) {
			client.State = "revoked"
		}
		clients = append(clients, client)
	}
	slices.SortStableFunc(clients, func(a, b enrolledClient) int {
		return cmp.Or(cmp.Compare(a.expiry(), b.expiry()), cmp.Compare(a.Name, b.Name))
	})
	return c.report(clients, func() {
		columns("NAME\tROLE\tSTATE\tEXPIRES\tREADS\tWRITES\tKEY", func(out io.Writer) {
			for _, k := range clients {
				reads, writes := describePrefixes(&k.Enrolment)
				fmt.Fprintf(out, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", oneWord(cmp.Or(k.Name, "-")), k.Role, k.State, k.expiry(), reads, writes, k.Key)
			}
		})
	})
}

// expiry sorts as the times do, with "never" last.
func (k *enrolledClient) expiry() string {
	if k.Expires.IsZero() {
		return "never"
	}
	return k.Expires.UTC().Format(time.RFC3339)
}

// prefixesOf returns all under which a certificate's key may read, and write. The empty prefix stands for every record.
func prefixesOf(e *ownerdir.Enrolment) (read, write []string) {
	read, write = slices.Concat(e.Read, e.Write), append([]string{}, e.Write...)
	if len(read) == 0 {
		read = []string{""}
		if role, _ := cluster.ParseRole(e.Role); role.May(cluster.Worker) {
			write = []string{""}
		}
	}
	slices.Sort(read)
	return slices.Compact(read), write
}

func describePrefixes(e *ownerdir.Enrolment) (reads, writes string) {
	describe := func(prefixes []string) string {
		if slices.Contains(prefixes, "") {
			return "everything"
		}
		for i, prefix := range prefixes {
			prefixes[i] = strconv.Quote(prefix)
		}
		return cmp.Or(strings.Join(prefixes, " "), "nothing")
	}
	read, write := prefixesOf(e)
	return describe(read), describe(write)
}
