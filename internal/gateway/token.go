package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/storage/disk"
)

const (
	tokensVersion = 1
	// maxTokens bounds the programs remembered. fio never disconnects in order, and leaves one each time.
	maxTokens = 256
)

// TokenFile is where an attach remembers its writers across its own restarts.
type TokenFile struct {
	FS   disk.FS
	Name string
	// Path is for messages.
	Path string
	// Boot names this start of the host. A restart unmounts everything, and so voids the file.
	Boot string
}

// token is a program that has had the volume open and may still rely on what it read.
type token struct {
	Process    frontend.Process   `json:"process"`
	Token      cluster.Nonce      `json:"token"`
	Generation cluster.Generation `json:"generation"`
	// Wrote is set in one token at most: that of the last program to own the volume.
	Wrote bool `json:"wrote,omitempty"`
	// Outdated means that another program has written through this attach since.
	Outdated bool `json:"outdated,omitempty"`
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
	Tokens []token `json:"tokens"`
}

// tokens reads its file each time, so an operator's removing it takes effect at once.
type tokens struct {
	file  TokenFile
	scope tokenScope
	mu    sync.Mutex
}

func (t *tokens) load() ([]token, error) {
	data, err := disk.ReadFile(t.file.FS, t.file.Name)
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
			stored.Tokens[i] = token{Process: k.Process, Token: k.Token, Outdated: true}
		}
	}
	return stored.Tokens, nil
}

// change replaces the tokens with what f makes of them, unless the name has passed from that volume to another.
func (t *tokens) change(volume cluster.VolumeID, f func([]token) []token) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if volume != t.scope.Volume {
		return wire.NotFound
	}
	old, err := t.load()
	if err != nil {
		return err
	}
	list := f(slices.Clone(old))
	if at := slices.IndexFunc(list, func(k token) bool { return k.Outdated }); len(list) > maxTokens && at >= 0 {
		list = slices.Delete(list, at, at+1)
	}
	switch {
	case slices.Equal(old, list):
	case len(list) == 0:
		err = t.file.FS.Remove(t.file.Name)
	default:
		var data []byte
		if data, err = json.Marshal(storedTokens{tokensVersion, t.scope, list}); err == nil {
			err = disk.WriteFile(t.file.FS, t.file.Name, data)
		}
	}
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", t.file.Path, err)
	}
	return nil
}

// choose returns the token under which a program opens the volume: its own, or else that of the
// last program to write, or else a new one. It takes over the last writer's because it may be
// that writer: a kernel device keeps its mount when another process reconnects it.
func (t *tokens) choose(volume cluster.VolumeID, p frontend.Process) (chosen token, inherited bool, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.scope.Volume = volume
	list, err := t.load()
	if at := slices.IndexFunc(list, func(k token) bool { return p != "" && k.Process == p }); at >= 0 {
		return list[at], false, nil
	} else if at := slices.IndexFunc(list, func(k token) bool { return k.Wrote }); at >= 0 {
		return list[at], true, nil
	}
	return token{Process: p, Token: cluster.NewNonce()}, false, err
}

// withToken returns the list with k last, in place of its earlier self.
func withToken(list []token, k token) []token { return append(withoutToken(list, k.Token), k) }

func withoutToken(list []token, id cluster.Nonce) []token {
	return slices.DeleteFunc(list, func(k token) bool { return k.Token == id })
}
