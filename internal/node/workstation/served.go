package workstation

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"

	"causeway/internal/cluster/pki"
	"causeway/internal/frontend"
	"causeway/internal/gateway/attach"
)

// served is what has been served at a local address. Clients reconnect there, so
// the empty export name must not come to mean another volume.
type served struct {
	// Authority is the hash of the certificate that the rest holds under. Another one is a deliberate change.
	Authority string `json:"authority"`
	Default   string `json:"default_export,omitempty"`
}

// servedFile keeps that across restarts of attach, and of the host if its directory does.
type servedFile struct {
	store attach.Store // nil where the system has no place for it
	path  string

	mu  sync.Mutex
	now served
}

func (f *servedFile) load(credentials *pki.Credentials) error {
	f.now = served{Authority: fmt.Sprintf("%x", sha256.Sum256(credentials.Authority().Raw))}
	if f.store == nil {
		return nil
	}
	var stored served
	data, err := f.store.Read()
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot read %s (%w): end the programs that used this address, then remove that file", f.path, err)
	}
	if stored.Authority == f.now.Authority {
		f.now = stored
	}
	return nil
}

// save is called with f.mu held.
func (f *servedFile) save(next served) error {
	if next == f.now || f.store == nil {
		return nil
	}
	data, err := json.Marshal(next)
	if err == nil {
		err = f.store.Replace(data)
	}
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", f.path, err)
	}
	f.now = next
	return nil
}

// keepDefault is called before a client is given the empty export name. It fails if that has meant another volume here.
// Any user can serve a port next, and would not find the file.
func (f *servedFile) keepDefault(listen, export string) error {
	if !strings.HasPrefix(listen, "unix:") {
		return fmt.Errorf("%w: on a port, name the volume: open %q", frontend.ErrUnknownExport, export)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.now
	next.Default = export
	if f.now.Default != "" && next != f.now {
		return fmt.Errorf("%w: on this socket the empty name has meant %q: open %q by name, or end the programs that used the socket and remove %s",
			frontend.ErrUnknownExport, f.now.Default, export, f.path)
	}
	return f.save(next)
}
