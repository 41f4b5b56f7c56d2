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
	Badge      Badge // for its sessions

	Certificate func() ([]byte, error) // X.509, as DER

	// Trust, if set, has the files that a client has learned since File. See In and Newest.
	Trust *Trust
	// Renewals, if set, has a certificate that replaces Credential, Badge and Certificate. See Current.
	Renewals *Renewals
}
