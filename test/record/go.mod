module github.com/lockledger/lockledger/test/record

go 1.26.0

require (
	github.com/lockledger/lockledger v0.0.0
	golang.org/x/sys v0.51.0
)

require (
	github.com/cloudflare/circl v1.6.5 // indirect
	github.com/go-json-experiment/json v1.27.2 // indirect
	github.com/gofrs/flock v0.13.2 // indirect
	github.com/google/renameio/v2 v2.0.2 // indirect
	github.com/oasisprotocol/curve25519-voi v0.0.0-20230904125328-1f23a7beb09a // indirect
	golang.org/x/crypto v0.62.0 // indirect
	golang.org/x/sync v0.25.0 // indirect
)

replace github.com/lockledger/lockledger => ../..
