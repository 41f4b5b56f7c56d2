package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/members"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// files does what a new cluster file asks of the whole process: it listens where the file says, and saves the file beside the key.
type files struct {
	*node
	shell     *shell.Shell
	saved     *cluster.File
	addresses []string // as the files or --listen give them
	warned    map[string]uint32
}

// listen makes the node answer at its address in f, and returns where it has begun to listen. The first call obeys --listen to the letter.
func (k *files) listen(ctx context.Context, f *cluster.File) (string, error) {
	self, listed := f.Node(k.member.Credential.Key)
	flag := k.options.Listen
	wanted := cmp.Or(flag, self.Address)
	if flag != "" && listed && k.addresses != nil {
		wanted = followMoves(flag, f, self)
	}
	if wanted == "" || slices.Contains(k.addresses, wanted) {
		return "", nil
	}
	address := wanted
	if wanted == self.Address && wanted != flag {
		address = listenAddress(ctx, f, self, net.DefaultResolver.LookupNetIP)
	}
	if err := k.shell.ListenOn(address); err != nil {
		return "", err
	}
	k.addresses = append(k.addresses, wanted)
	return address, nil
}

// followMoves brings a --listen up to date that repeats an earlier address of the node, or only its port.
// Any other is behind a translation, of which the file says nothing.
func followMoves(flag string, f *cluster.File, self cluster.Node) string {
	host, port, _ := net.SplitHostPort(flag)
	_, newPort, _ := net.SplitHostPort(self.Address)
	address := flag
	for earlier := range f.Line {
		was, _ := earlier.Node(self.Key)
		if was.Address == flag {
			return self.Address
		}
		if _, oldPort, _ := net.SplitHostPort(was.Address); oldPort == port {
			address = net.JoinHostPort(host, newPort)
		}
	}
	return address
}

// misplaced reports whether listening has failed because an order has moved the node to an address that its host lacks.
// Such a node must run all the same, since only by dialling its peers can it learn the correction.
func misplaced(f *cluster.File, key sig.PublicKey, err error) bool {
	self, _ := f.Node(key)
	for earlier := range f.Line {
		if was, listed := earlier.Node(key); listed && was.Address != self.Address {
			_, unknownName := errors.AsType[*net.DNSError](err)
			return unknownName || errors.Is(err, syscall.EADDRNOTAVAIL)
		}
	}
	return false
}

func (k *files) listenToo(ctx context.Context, f *cluster.File) {
	if address, err := k.listen(ctx, f); err != nil {
		k.warnOnce("cannot listen at its new address", f, err)
	} else if address != "" {
		k.log.Info("also listening", "address", address)
	}
}

// tryAddresses looks for the nodes that an order moves at their new addresses. It only shakes hands, since a link would displace the one in use.
func (k *files) tryAddresses(ctx context.Context, views []view) {
	ctx, cancel := context.WithTimeout(ctx, stuckAfter)
	defer cancel()
	var trying sync.WaitGroup
	for _, v := range views {
		member := *k.member
		member.File = v.ordered
		for _, n := range v.untried {
			trying.Go(func() {
				if shakeHands(ctx, &member, n) == nil {
					v.shard.loop.Do(func() { v.shard.members.Reached(n) })
				}
			})
		}
	}
	trying.Wait()
}

func shakeHands(ctx context.Context, member *cluster.Member, with cluster.Node) error {
	config, err := profiles.ClientTLS(member, with.Key)
	if err != nil {
		return err
	}
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", with.Address)
	if err != nil {
		return err
	}
	return conn.Close()
}

// follow is given every shard's view, again and again. What fails is tried again the next time.
func (k *files) follow(ctx context.Context, views []view) {
	var working []*cluster.File
	reached := map[uint16]*cluster.File{}
	for _, v := range views {
		if v.working == nil { // it is stuck, or a gateway's
			return
		}
		working, reached[v.shard.number] = append(working, v.working), v.file
		if k.listenToo(ctx, v.file); v.ordered != nil {
			k.listenToo(ctx, v.ordered)
		}
	}
	k.tryAddresses(ctx, views)
	for _, v := range views {
		v.shard.loop.Do(func() { v.shard.members.Beside(reached) })
	}
	f := members.Fence(k.saved, working)
	if f == nil {
		return
	}
	if err := profiles.Save(f, filepath.Join(k.dir, cluster.FileName)); err != nil {
		k.warnOnce("cannot save the new cluster file; copy it into the node's directory", f, err)
		return
	}
	k.saved = f
	k.log.Info("saved the cluster file", "version", f.Version)
	if f.ServerRole(k.member.Credential.Key) == 0 {
		k.log.Warn("this node has been removed from the cluster; stop it, and delete its key and data")
	}
}

func (k *files) warnOnce(message string, f *cluster.File, err error) {
	if k.warned == nil {
		k.warned = map[string]uint32{}
	}
	if k.warned[message] < f.Version {
		k.warned[message] = f.Version
		k.log.Warn(message, "version", f.Version, "err", err)
	}
}
