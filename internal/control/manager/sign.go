package manager

import (
	"context"
	"crypto/ed25519"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// drawKey gives a log that has none the key that signs its records.
func (l *leader) drawKey() error {
	var key ed25519.PrivateKey
	if l.View(func(s *placement.State) { key = s.Key() }); key != nil {
		return nil
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err == nil {
		_, err = l.propose(l.ctx, &placement.Command{Key: key})
	}
	return err
}

// signedChange is change, with an answer that the server can pass on. A process
// that has been replaced is told nothing: the records are meant for its successor.
func (l *leader) signedChange(ctx context.Context, from cluster.Identity, q wire.Change) (wire.Changed, error) {
	changed, err := l.change(ctx, from, q)
	var key ed25519.PrivateKey
	l.View(func(s *placement.State) {
		if n := s.Named(from.Name); n == nil || n.Joined != q.Joined {
			changed.Units, changed.Lent = nil, nil
		}
		key, changed.GapEnd = s.Key(), s.GapEnd()
	})
	changed.Signatures = wire.Sign(key, changed.GapEnd, changed.Units)
	changed.LentSignatures = wire.Sign(key, changed.GapEnd, changed.Lent)
	return changed, err
}
