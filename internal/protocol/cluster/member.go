package cluster

import "github.com/lockledger/lockledger/internal/base/sig"

// The files of a profile, which is the directory of one member.
const (
	FileName        = "cluster.json"
	KeyName         = "key.pem"
	CertificateName = "cert.pem"
)

// Member is one party's view of the cluster: the file and its own identity.
type Member struct {
	File       *File
	Key        *sig.PrivateKey
	Credential Credential

	Certificate func() ([]byte, error) // X.509, as DER

	// Behind has the set that a client trusts in each shard that it has not yet seen hand over to File.
	Behind map[uint16]uint32
}

// In returns the member with the file that it trusts in a shard.
func (m *Member) In(shard uint16) *Member {
	in := *m
	if set, behind := m.Behind[shard]; behind {
		in.File = m.File.OfSet(set)
	}
	return &in
}
