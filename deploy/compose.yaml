# One node on this host, in place of its systemd unit. No container engine has run this file yet.
# Follow docs/deploy.md, with these steps in an unpacked release archive for its steps 1, 2 and 4:
#
#   sudo ./lockledger keygen --dir /etc/lockledger/witness
#   sudo install -D -m 644 -t /var/lib/lockledger/witness public/oslo/*
#   sudo mv /etc/lockledger/witness/nonce /var/lib/lockledger/witness/
#   sudo chown -R 65532:65532 /etc/lockledger/witness /var/lib/lockledger/witness
#   docker compose -f deploy/compose.yaml run --rm witness init --dir /node
#   docker compose -f deploy/compose.yaml up -d witness        (or coordinator, archive or agent)
#
# For a coordinator, replace witness throughout and leave out init. To vouch, stop the service and run:
#
#   docker compose -f deploy/compose.yaml run --rm witness witness --dir /node --vouch
name: lockledger

x-node: &node
  image: lockledger
  build: {context: .., dockerfile: deploy/Containerfile}
  restart: unless-stopped
  # The node listens on its address in the cluster file, and --admin stays on the host's loopback.
  network_mode: host
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits: {nofile: 1048576}
  # A leader waits up to 20 s for its standby, and every node then writes a checkpoint.
  stop_grace_period: 90s

services:
  witness:
    <<: *node
    profiles: [witness]
    # Never add --vouch here: every restart would repeat it, on any disk.
    command: [witness, --dir, /node, --admin, "127.0.0.1:9400"]
    # The host's name and id tell the witness whether its disk has moved.
    uts: host
    volumes:
      - {type: bind, source: /var/lib/lockledger/witness, target: /node}
      - {type: bind, source: /etc/machine-id, target: /etc/machine-id, read_only: true}
      # The marker must outlive the container, but not the host's boot.
      - {type: bind, source: /dev/shm, target: /dev/shm}
    secrets:
      - {source: witness-key, target: /node/key.pem}

  coordinator:
    <<: *node
    profiles: [coordinator]
    command: [coordinator, --dir, /node, --admin, "127.0.0.1:9401"]
    volumes:
      - {type: bind, source: /var/lib/lockledger/coordinator, target: /node}
    secrets:
      - {source: coordinator-key, target: /node/key.pem}

  archive:
    <<: *node
    profiles: [archive]
    # For statements and claims, add --book, --reply-time and --listen: see docs/books.md.
    command: [archive, --profile, /node/profile, --dir, /node/log, --admin, "127.0.0.1:9402"]
    volumes:
      - {type: bind, source: /var/lib/lockledger/archive, target: /node}

  # This one is for the workers' side, and never for the provider's. See docs/agent.md.
  agent:
    <<: *node
    profiles: [agent]
    command: [agent, --profile, /node, --serve, "0.0.0.0:7430", --admin, "127.0.0.1:9430"]
    volumes:
      - {type: bind, source: /var/lib/lockledger/agent, target: /node}

# These are mounted read-only, and keep their owner and mode.
secrets:
  witness-key: {file: /etc/lockledger/witness/key.pem}
  coordinator-key: {file: /etc/lockledger/coordinator/key.pem}
