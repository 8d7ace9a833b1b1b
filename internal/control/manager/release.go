package manager

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A release is for when there is no leader, so the log may never learn of it, or not before the next power cut.
// A repeat of its call would then end a later wait, to which no operator has agreed. So each manager in reach keeps the outcome in a file.

const (
	releasesFile    = "releases"
	releasesVersion = 1
)

// releaseOutcome is how one call ended. Refusal is empty if it succeeded.
type releaseOutcome struct {
	Request cluster.Nonce
	Refusal string `cbor:",omitempty"`
}

func (o *releaseOutcome) err() error {
	if o.Refusal == "" {
		return nil
	}
	return errors.New(o.Refusal)
}

// savedReleases is the content of the file. A value is never changed.
type savedReleases struct {
	Version  int
	Outcomes []releaseOutcome
}

type releases struct {
	saved atomic.Pointer[savedReleases]
	// turn is held while the file is written.
	turn *semaphore.Weighted
}

// load takes a file that cannot be read for an empty one. The other managers have theirs.
func (r *releases) load(directory disk.FS) {
	var saved savedReleases
	data, err := disk.ReadFile(directory, releasesFile)
	if err != nil || !wire.UnmarshalFile(data, &saved) || saved.Version != releasesVersion {
		saved = savedReleases{}
	}
	r.saved.Store(&saved)
	r.turn = semaphore.NewWeighted(1)
}

func (r *releases) find(request cluster.Nonce) *releaseOutcome {
	all := r.saved.Load().Outcomes
	at := slices.IndexFunc(all, func(o releaseOutcome) bool { return o.Request == request })
	if at < 0 {
		return nil
	}
	return &all[at]
}

func (r *releases) add(directory disk.FS, o releaseOutcome) error {
	if r.find(o.Request) != nil {
		return nil
	}
	all := slices.Concat(r.saved.Load().Outcomes, []releaseOutcome{o})
	saved := &savedReleases{releasesVersion, all[max(0, len(all)-cluster.KeptRequests):]}
	r.saved.Store(saved)
	return disk.WriteFile(directory, releasesFile, wire.MarshalFile(saved))
}

// keepRelease returns once an outcome is on disk, or ctx ends: the disk may hang.
func (m *Manager) keepRelease(ctx context.Context, o releaseOutcome) {
	if m.releases.turn.Acquire(ctx, 1) != nil {
		return
	}
	added := make(chan error, 1)
	go func() {
		defer m.releases.turn.Release(1)
		added <- m.releases.add(m.cfg.FS, o)
	}()
	var err error
	select {
	case err = <-added:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		m.cfg.Log.Warn("cannot save the file "+releasesFile+", which keeps a repeated release from acting again", "error", err)
	}
}

// Release tells every manager in reach to stop waiting for those that are not,
// and to trust the best log among them. If their disks are old, decisions that
// only the missing managers have are lost. Restarted servers stop waiting for those too. It needs no leader.
// A request that is not zero acts only once.
func (m *Manager) Release(ctx context.Context, request cluster.Nonce) error {
	_, replies := m.askAll(ctx, peerCall{Recall: request})
	for _, reply := range replies {
		if reply != nil && reply.Recalled != nil {
			return reply.Recalled.err()
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	ctx = context.WithoutCancel(ctx) // a caller that leaves now will repeat its call
	members, replies := m.askAll(ctx, peerCall{Release: true})
	var refusals []string
	for i, reply := range replies {
		if reply != nil && reply.Error != "" {
			refusals = append(refusals, members[i].Name+": "+reply.Error)
		}
	}
	outcome := &releaseOutcome{request, strings.Join(refusals, "; ")}
	if request != 0 {
		m.askAll(ctx, peerCall{Keep: outcome})
	}
	return outcome.err()
}
