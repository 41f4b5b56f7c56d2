package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/signer"
	"github.com/lockledger/lockledger/internal/tools/nonce"
)

func init() {
	register(command{
		name: "keygen", group: groupDeploy, order: 10, flags: &keygenCommand{},
		summary: "Make a private key where it will be used, and print its public key.",
		detail: "Send the public key to the cluster's owner. If the directory has a key already, it is kept and printed.\n\n" +
			"Beside a new key it puts the file nonce, which lets a witness make its first data once. Back up key.pem, but never that file.\n\n" +
			"With --signer it makes no key, but an owner whose key a hardware module or a key service holds. sh runs the command for each signature, and once now. " +
			"It must read a message, and print the 64 bytes of its Ed25519 signature.",
		example: "lockledger keygen --dir /var/lib/lockledger/witness\n" +
			"lockledger keygen --dir owner --signer 'pkcs11-tool --module $MODULE --sign -m EDDSA --id 01 --pin env:PIN' --public $KEY",
	})
}

type keygenCommand struct {
	Dir    string         `required:"" placeholder:"DIR" help:"Where to keep the key."`
	Signer string         `and:"signer" placeholder:"COMMAND" help:"For an owner: the command that signs. Keep secrets out of it, since it is saved."`
	Public *sig.PublicKey `and:"signer" placeholder:"KEY" help:"The public key that it signs with, in hex."`
	JSONFlag
}

func (c *keygenCommand) Run() (err error) {
	if c.Public != nil {
		err = profiles.SaveSigner(c.Dir, &signer.Command{Line: c.Signer, Key: *c.Public})
	} else {
		err = c.generate()
	}
	if err != nil {
		return err
	}
	key, err := profiles.LoadOwner(c.Dir)
	if err != nil {
		return err
	}
	return c.report(map[string]any{"key": key.Public()}, func() { fmt.Fprintln(stdout, key.Public()) })
}

func (c *keygenCommand) generate() error {
	fresh := sig.GenerateKey()
	err := profiles.SaveKey(c.Dir, fresh)
	if err == nil {
		err = nonce.ForNewKey(c.Dir, fresh.Public())
	}
	if errors.Is(err, fs.ErrExist) {
		fmt.Fprintf(os.Stderr, "%s already has a key, which stays.\n", c.Dir)
		return nil
	}
	return err
}
