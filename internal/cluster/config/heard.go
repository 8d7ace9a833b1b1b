package config

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

// NotesPath returns where programs with these settings keep one kind of note about the clusters of an authority.
// A note must outlast a reboot, so it lies with the settings, or in the directory that systemd gives a service.
func NotesPath(settingsDir, kind string, creds *pki.Credentials) string {
	authority := sha256.Sum256(creds.Authority().Raw)
	return filepath.Join(cmp.Or(os.Getenv("STATE_DIRECTORY"), settingsDir), kind, fmt.Sprintf("%x", authority[:8]))
}

// Heard is the folder of the revocations that each manager or gateway last told of. A witness's word thus stands while it is silent.
//
// The lists need no signature. Each only adds refusals, only its own witness replaces it, and it counts only while the
// cluster file lists that witness. So a liar can do no more through its file than it could by answering.
type Heard string

// Heard returns the folder for the holder of some credentials.
func (c *Cluster) Heard(creds *pki.Credentials) Heard {
	return Heard(NotesPath(c.Dir(), "heard-revocations", creds))
}

// Path returns the file of a witness's list. The cluster is zero for a program that does not know which one is meant.
func (h Heard) Path(in cluster.Nonce, witness string) string {
	return filepath.Join(string(h), cmp.Or(cluster.FormatID(in), "any"), witness+".json")
}

// Recall returns a witness's last list. One that cannot be read counts as empty, until that witness answers again.
func (h Heard) Recall(in cluster.Nonce, witness string) cluster.Revocations {
	var list cluster.Revocations
	if text, err := os.ReadFile(h.Path(in, witness)); err != nil || json.Unmarshal(text, &list) != nil {
		return cluster.Revocations{}
	}
	return list.With(cluster.Revocations{}) // which sorts it
}

// Keep replaces a witness's list.
func (h Heard) Keep(in cluster.Nonce, witness string, list cluster.Revocations) error {
	if list.Equal(h.Recall(in, witness)) {
		return nil
	}
	var text bytes.Buffer
	if err := json.NewEncoder(&text).Encode(list); err != nil {
		return err
	}
	return pki.WritePrivate(h.Path(in, witness), text.Bytes())
}
