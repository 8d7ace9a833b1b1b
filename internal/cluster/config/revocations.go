package config

import (
	"os"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

// Revocations is a --dir's record of what was revoked from it. It needs no manager.
type Revocations string

// Revocations returns the record beside the cluster file.
func (c *Cluster) Revocations() Revocations { return Revocations(c.dir) }

func (r Revocations) namePath(name string) string {
	return strings.TrimSuffix(CredentialPath(string(r), name), ".pem") + ".revoked"
}

func (r Revocations) serialPath(serial string) string { return r.namePath(serial) + "-serial" }

// AddName keeps the mark of a name's revocation.
func (r Revocations) AddName(name, mark string) error {
	return pki.WritePrivate(r.namePath(name), []byte(mark+"\n"))
}

// AddSerial keeps a serial number's revocation.
func (r Revocations) AddSerial(serial string) error {
	return pki.WritePrivate(r.serialPath(serial), nil)
}

// Last returns a name's last revocation, or one of epoch zero.
func (r Revocations) Last(name string) cluster.RevokedName {
	text, _ := os.ReadFile(r.namePath(name)) // most names have none
	return cluster.ParseMark(name, strings.TrimSpace(string(text)))
}

// Against returns the file by which a credential is revoked, or "".
func (r Revocations) Against(c cluster.Credential) string {
	if _, err := os.Stat(r.serialPath(c.Serial)); err == nil {
		return r.serialPath(c.Serial)
	}
	if r.Last(c.Name).Covers(c) {
		return r.namePath(c.Name)
	}
	return ""
}
