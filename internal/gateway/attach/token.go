package attach

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/frontend"
)

const (
	tokensVersion = 1
	// maxTokens bounds the running processes that are remembered. At the bound a new one is refused.
	maxTokens = 4096
)

// Store is a file that is replaced whole, and durably.
type Store interface {
	// Read returns fs.ErrNotExist if there is none.
	Read() ([]byte, error)
	Replace([]byte) error
	Remove() error
}

// TokenFile is where an attach remembers the processes on its Unix socket across its own restarts.
// A port's clients have no tokens: the log remembers those.
type TokenFile struct {
	Store Store
	// Path is for messages.
	Path string
	// Boot names this start of the host. A restart unmounts everything, and so voids the file.
	Boot string
	// Lock keeps other attaches from changing the file, until its result is closed.
	Lock func() (io.Closer, error)
}

// token is a program that has had the volume open and may still rely on what it read.
type token struct {
	Process    frontend.Process   `json:"process"`
	Token      cluster.Nonce      `json:"token"`
	Generation cluster.Generation `json:"generation"`
	// Outdated means that what it has read is of another volume.
	Outdated bool `json:"outdated,omitempty"`
	// OfName and OfVolume then say of which, if the file had the name.
	OfName   string           `json:"of_name,omitempty"`
	OfVolume cluster.VolumeID `json:"of_volume,omitempty"`
	// DisconnectedCleanly means that it has left a shared volume in order.
	DisconnectedCleanly bool `json:"parted,omitempty"`
}

// outdatedOn reports whether a process may not write to a shared volume. The log never sees its token there.
func (k token) outdatedOn(v *cluster.Volume) bool { return k.Outdated || k.Generation <= v.SharedAt }

// concerns reports whether a process may have cached a volume, or another of its name. On this socket it is outdated
// in any case, since the empty export name has passed from one to the other.
func (k token) concerns(v *cluster.Volume) bool {
	return k.OfName == "" || k.OfName == v.Name || k.OfVolume == v.ID
}

// concerningAll has some tokens listed under any name, since their processes have cached several volumes.
func concerningAll(list []token, which func(token) bool) []token {
	for i := range list {
		if which(list[i]) {
			list[i].OfName, list[i].OfVolume = "", 0
		}
	}
	return list
}

// tokenScope is what the tokens hold for.
type tokenScope struct {
	Boot    string           `json:"boot"`
	Cluster cluster.Nonce    `json:"cluster"`
	Volume  cluster.VolumeID `json:"volume"`
}

type storedTokens struct {
	Version int `json:"version"`
	tokenScope
	Name   string  `json:"name,omitempty"`
	Tokens []token `json:"tokens"`
}

// tokens reads its file each time, so an operator's removing it takes effect at once.
type tokens struct {
	file  TokenFile
	scope tokenScope
	name  string // the volume's
	mu    sync.Mutex
}

func (t *tokens) load() ([]token, error) {
	data, err := t.file.Store.Read()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var stored storedTokens
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err == nil && stored.Version != tokensVersion {
		err = fmt.Errorf("it has version %d, and this program knows %d", stored.Version, tokensVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read %s (%w): unmount the volume here, then remove that file", t.file.Path, err)
	} else if stored.Boot != t.scope.Boot {
		return nil, nil
	} else if stored.tokenScope != t.scope { // the name is now another volume's, and those programs have cached the old one
		stored.Tokens = slices.DeleteFunc(stored.Tokens, func(k token) bool { return k.Process == "" })
		for i, k := range stored.Tokens {
			stored.Tokens[i] = token{Process: k.Process, Token: k.Token, Outdated: true, OfName: k.OfName, OfVolume: k.OfVolume}
			if !k.Outdated && stored.Name != "" {
				stored.Tokens[i].OfName, stored.Tokens[i].OfVolume = stored.Name, stored.Volume
			}
		}
	}
	return stored.Tokens, nil
}

// change replaces the tokens with what f makes of them, for the volume that now has the name.
func (t *tokens) change(volume cluster.VolumeID, f func([]token) []token) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.scope.Volume = volume
	lock, err := t.file.Lock()
	if err != nil {
		return fmt.Errorf("cannot lock %s: %w", t.file.Path, err)
	}
	defer func() { _ = lock.Close() }()
	old, err := t.load()
	if err != nil {
		return err
	}
	list := f(slices.Clone(old))
	switch {
	case len(list) > maxTokens:
		err = fmt.Errorf("%d processes have had the volume open and not disconnected: end some, or if they are outside this PID namespace, end all and remove that file", len(old))
	case slices.Equal(old, list):
	case len(list) == 0:
		err = t.file.Store.Remove()
	default:
		var data []byte
		if data, err = json.Marshal(storedTokens{tokensVersion, t.scope, t.name, list}); err == nil {
			err = t.file.Store.Replace(data)
		}
	}
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", t.file.Path, err)
	}
	return nil
}

// of returns the tokens, as they hold for the volume that now has the name.
func (t *tokens) of(volume cluster.VolumeID) ([]token, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.scope.Volume = volume
	return t.load()
}
