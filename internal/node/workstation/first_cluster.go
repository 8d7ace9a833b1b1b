package workstation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
)

// keepToFirstCluster is for an attach that was not told its cluster. It fails if one with these settings has served another,
// under the same certificate authority. A new authority is a deliberate change.
//
// The note is the name of an empty directory, which several volumes' processes can make at once, and which is never half written.
func keepToFirstCluster(settingsDir string, credentials *pki.Credentials, id cluster.Nonce) error {
	notes := config.NotesPath(settingsDir, "served-clusters", credentials)
	name := cluster.FormatID(id)
	unnoted := func(err error) error {
		return fmt.Errorf("cannot note which cluster this is (%w): set `cluster = %q` in cluster.toml", err, name)
	}
	if err := os.MkdirAll(notes, 0o755); err != nil {
		return unnoted(err)
	}
	earlier, err := os.ReadDir(notes)
	if err != nil {
		return unnoted(err)
	}
	for _, note := range earlier {
		if note.IsDir() && note.Name() != name {
			return fmt.Errorf("this workstation has served cluster %s, and the gateways are now those of %s: if you mean that one, "+
				"set `cluster = %[2]q` in cluster.toml, or remove %s", note.Name(), name, notes)
		}
	}
	if err := os.MkdirAll(filepath.Join(notes, name), 0o755); err != nil {
		return unnoted(err)
	}
	if directory, err := os.Open(notes); err == nil {
		_ = errors.Join(directory.Sync(), directory.Close()) // Windows syncs no directory
	}
	return nil
}
