# The owner's key behind a command

## The problem

The owner's key enrols workers, so it can move all the money, and it was a file. A bank keeps such a key in a hardware module, and would not adopt a product that cannot.

## Options

| option | verdict |
|---|---|
| PKCS #11 in the program | It needs cgo and each maker's library in our process, and serves no cloud service. |
| `ssh-agent` | OpenSSH 9.2, which Debian 12 has, refused the token's Ed25519 key in a trial. |
| A quorum of owners | It changes six signed statements and both verifiers. Modules already have quorums. |
| **A command that reads a message and prints a signature** | Built. No node, rule or verifier changes. |

## Details that mattered

- **The owner's key has its own type,** `sig.Signer`, which has no way to its secret. A trial with a stand-in of the old type had let `restore --local` save a wrong private key without a word. That no longer compiles.
- **The lock would have made an empty `key.pem`,** since it was taken on that file and creates it. It is now on `signer.json`.
- **Ten functions sign, and none could fail.** Returning errors would have changed hundreds of calls in tests for one caller's sake. Signing zeros and reporting later could save a false file.
  So a failed signature ends the command there, by a panic that the command line turns into its error. Every command had to survive a crash at that point already.
- **Two did so badly,** and a mistyped PIN is far more common than a crash. `freeze` noted a seal before it signed. `enrol` signed again after it had written the certificate, and before it noted it. Both now sign first.
- **Each signature is checked,** by the stricter of the two rules that we use. That catches a wrong key, base64, and the variant of Ed25519 that hashes first.

## With SoftHSM

`signer.txtar` gives a running cluster to a key in SoftHSM 2.6.1. It then enrols, changes, revokes, freezes and restores with it, and shows that a wrong PIN leaves nothing. An enrolment takes three signatures and 68 ms.

`pkcs11-tool` 0.23 fails on a message of over 1,024 bytes, since it then signs in parts, which Ed25519 cannot. Only a certificate with over about 200 bytes of prefixes is that long. The error gives the length.
No cloud service was tried.

## Signing everything first

Commands used to save as they signed. If the module refused a later signature, `init` and `restore` then needed another `--out`, and `members change` needed `--instead`.
Each now signs all its certificates before it writes anything. `signer_refuses.txtar` refuses each signature of each in turn, and then runs the same command again.
A cache of signatures with a rehearsal of the whole command would have been one mechanism for all. But each run makes a new cluster id, so the second would sign other bytes.
