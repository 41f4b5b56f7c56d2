package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/tools/nonce"
)

func init() {
	register(command{
		name: "keygen", group: groupDeploy, order: 10, flags: &keygenCommand{},
		summary: "Make a private key where it will be used, and print its public key.",
		detail: "Send the public key to the cluster's owner. If the directory has a key already, it is kept and printed.\n\n" +
			"Beside a new key it puts the file nonce, which lets a witness make its first data once. Back up key.pem, but never that file.",
		example: "lockledger keygen --dir /var/lib/lockledger/witness",
	})
}

type keygenCommand struct {
	Dir string `required:"" placeholder:"DIR" help:"Where to keep the key."`
	JSONFlag
}

func (c *keygenCommand) Run() error {
	fresh := sig.GenerateKey()
	err := profiles.SaveKey(c.Dir, fresh)
	if err == nil {
		err = nonce.ForNewKey(c.Dir, fresh.Public())
	}
	if errors.Is(err, fs.ErrExist) {
		fmt.Fprintf(os.Stderr, "%s already has a key, which stays.\n", c.Dir)
	} else if err != nil {
		return err
	}
	key, err := profiles.LoadKey(c.Dir)
	if err != nil {
		return err
	}
	return c.report(map[string]any{"key": key.Public()}, func() { fmt.Fprintln(stdout, key.Public()) })
}
