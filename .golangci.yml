version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - gocritic
    - gosec
    - makezero
    - nolintlint
    - revive
    - unconvert
    - wastedassign
  settings:
    depguard:
      rules:
        # Each layer imports only from itself and those before it: base, protocol, core, host, tools, lab, cli.
        # The public package lies between host and tools. Tests may reach higher, to set up a cluster.
        base:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - pkg: github.com/lockledger/lockledger/internal/protocol
            - pkg: github.com/lockledger/lockledger/internal/core
            - pkg: github.com/lockledger/lockledger/internal/host
            - pkg: github.com/lockledger/lockledger/internal/tools
            - pkg: github.com/lockledger/lockledger/internal/lab
            - pkg: github.com/lockledger/lockledger/internal/cli
            - pkg: github.com/lockledger/lockledger$
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          deny:
            - pkg: github.com/lockledger/lockledger/internal/core
            - pkg: github.com/lockledger/lockledger/internal/host
            - pkg: github.com/lockledger/lockledger/internal/tools
            - pkg: github.com/lockledger/lockledger/internal/lab
            - pkg: github.com/lockledger/lockledger/internal/cli
            - pkg: github.com/lockledger/lockledger$
        core:
          files: ["**/internal/core/**", "!$test"]
          deny:
            - pkg: github.com/lockledger/lockledger/internal/host
            - pkg: github.com/lockledger/lockledger/internal/tools
            - pkg: github.com/lockledger/lockledger/internal/lab
            - pkg: github.com/lockledger/lockledger/internal/cli
            - pkg: github.com/lockledger/lockledger$
        host:
          files: ["**/internal/host/**", "!$test"]
          deny:
            - pkg: github.com/lockledger/lockledger/internal/tools
            - pkg: github.com/lockledger/lockledger/internal/lab
            - pkg: github.com/lockledger/lockledger/internal/cli
            - pkg: github.com/lockledger/lockledger$
        tools:
          files: ["**/internal/tools/**", "!$test"]
          deny:
            - pkg: github.com/lockledger/lockledger/internal/lab
            - pkg: github.com/lockledger/lockledger/internal/cli
        lab:
          files: ["**/internal/lab/**", "!$test"]
          deny:
            - pkg: github.com/lockledger/lockledger/internal/cli
        # The reader of format 1 is frozen, so it rests on as little as it can.
        format1:
          files: ["**/internal/format1/**", "!$test"]
          list-mode: strict
          allow: [$gostd, golang.org/x/sync, github.com/lockledger/lockledger/internal/base, github.com/lockledger/lockledger/internal/protocol/cluster]
        # Witnesses reach it through one package. Workers do not link it, which a test there checks.
        no-format1:
          files: ["**/internal/base/**", "**/internal/protocol/**", "**/internal/core/**", "!**/internal/core/anyformat/**", "!$test"]
          deny:
            - pkg: github.com/lockledger/lockledger/internal/format1
        client:
          files: ["${config-path}/*.go", "!$test"]
          deny:
            - pkg: github.com/lockledger/lockledger/internal/tools
            - pkg: github.com/lockledger/lockledger/internal/lab
            - pkg: github.com/lockledger/lockledger/internal/cli
        no-io:
          files: ["**/internal/protocol/**", "**/internal/core/**", "!$test"]
          deny:
            - {pkg: "os", desc: sockets and disks belong to the host layer}
            - {pkg: "net$", desc: sockets and disks belong to the host layer}
            - {pkg: "net/http", desc: sockets and disks belong to the host layer}
            - {pkg: "syscall", desc: sockets and disks belong to the host layer}
            - {pkg: "golang.org/x/sys", desc: sockets and disks belong to the host layer}
            - {pkg: "io/fs", desc: sockets and disks belong to the host layer}
            - {pkg: "path/filepath", desc: sockets and disks belong to the host layer}
            - {pkg: "crypto/tls", desc: sockets and disks belong to the host layer}
            - {pkg: "github.com/lockledger/lockledger/internal/base/durable", desc: sockets and disks belong to the host layer}
        # A mistake in the lock rules must not be repeated by their checker.
        history-checker:
          files: ["**/internal/lab/drill/history/**"]
          list-mode: strict
          allow: [$gostd, github.com/anishathalye/porcupine, github.com/lockledger/lockledger/internal/lab/drill/history]
    forbidigo:
      forbid:
        - pattern: ^fmt\.Print(f|ln)?$
          msg: use fmt.Fprint(stdout, ...), whose errors fail the command
    gosec:
      excludes:
        - G104 # errcheck does this
        - G115 # flags every narrowing conversion, which the encoders are made of
        - G304 # the commands open the files that their user names
        - G404 # workloads, faults and jitter are seeded; keys and nonces use crypto/rand
        - G703 # as G304
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling # Close, Remove and printing
    rules:
      - path-except: ^internal/cli/
        linters: [forbidigo]
      - path: _test\.go|^test/known/
        linters: [gosec] # tests use seeded randomness and loose files on purpose

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
