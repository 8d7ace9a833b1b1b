package admin

import (
	"context"
	"errors"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

var (
	opCloneVolume   = op[NewClone, Volume]{"clone-volume", command}
	opFlattenVolume = op[named, Flattening]{"flatten-volume", command}
)

// NewClone describes a volume that begins as a snapshot of another, with that one's layout and number of copies.
type NewClone struct {
	Volume   string `json:"volume"`
	Snapshot string `json:"snapshot"`
	Name     string `json:"name"`
	Shared   bool   `json:"shared"`
	// With no Readers, Writers or Open, it gets the other's access lists.
	Readers []string `json:"readers"`
	Writers []string `json:"writers"`
	Open    bool     `json:"open,omitempty"`
}

// Flattening is how far a clone is from needing no parent.
type Flattening struct {
	// Flat is false until the call has been repeated often enough. Each works for a few seconds.
	Flat bool `json:"flat"`
	// Done counts up to Total, the size that the volume had as it was cloned.
	Done  int64 `json:"done_bytes"`
	Total int64 `json:"total_bytes"`
}

// CloneVolume copies nothing, and returns once every reachable gateway serves the clone.
func (c *Client) CloneVolume(ctx context.Context, n NewClone) (Volume, error) {
	return do(ctx, c, opCloneVolume, n)
}

// FlattenVolume copies all that a clone reads from its parent, while clients use it, and then frees it from that parent.
func (c *Client) FlattenVolume(ctx context.Context, name string, progress func(Flattening)) (Flattening, error) {
	for {
		f, err := do(ctx, c, opFlattenVolume, named{name})
		if err != nil || f.Flat {
			return f, err
		}
		progress(f)
	}
}

func (s *Service) cloneVolume(ctx context.Context, c Call, n NewClone) (Volume, error) {
	create := &placement.CreateVolume{Name: n.Name, Shared: n.Shared, Readers: n.Readers, Writers: n.Writers}
	if s.repeated(c) {
		return s.commitSize(ctx, c, placement.Command{CreateVolume: create})
	}
	v, snapshot, err := s.findExport(SnapshotRef{Volume: n.Volume, Name: n.Snapshot})
	if err != nil {
		return Volume{}, err
	}
	parent := v.volume
	if n.Readers == nil && n.Writers == nil && !n.Open {
		create.Readers, create.Writers = parent.GivenLists().Readers, parent.GivenLists().Writers
	} else if err := s.checkNewLists(c, n.Readers, n.Writers, n.Open); err != nil {
		return Volume{}, err
	}
	create.Parent = cluster.Parent{Volume: parent.ID, Snapshot: snapshot.ID}
	create.Size, create.UnitSize, create.Stripe, create.Copies = snapshot.Size, parent.UnitSize, parent.Stripe, parent.CopyCount()
	return s.commitSize(ctx, c, placement.Command{CreateVolume: create})
}

func (s *Service) flattenVolume(ctx context.Context, c Call, n named) (_ Flattening, err error) {
	flat := func(v cluster.Volume) Flattening { return Flattening{true, v.Inherited, v.Inherited} }
	if first, found := s.answered(c); found {
		return flat(first.Volume), first.Err
	}
	began := time.Now()
	var v cluster.Volume
	s.manager.View(func(state *placement.State) { v, err = findVolume(state, n.Name) })
	if err != nil || v.Parent == (cluster.Parent{}) {
		return flat(v), err
	}
	left, done, err := s.manager.Flatten(ctx, v.ID)
	if err != nil || done == nil {
		return Flattening{Done: max(v.Inherited-left, 0), Total: v.Inherited}, err
	}
	done.MayRetry = s.hasLevel(9)
	for {
		if err = s.checkParentIsSpare(ctx, v); err == nil {
			_, err = s.commit(ctx, c, placement.Command{Flattened: done})
		}
		mayPass := errors.Is(err, placement.ErrFlattenedOnce) || errors.Is(err, errSilentCopies)
		if !mayPass || s.repeated(c) || time.Since(began) > returnWait {
			return flat(v), err
		}
		if !wait.Sleep(ctx, askAgainAfter) {
			return Flattening{}, ctx.Err()
		}
	}
}

const (
	// returnWait is how long a call outwaits a copy that a hiccup has had dropped, or that has just restarted.
	// It leaves a client time to hear the refusal.
	returnWait    = 10 * time.Second
	askAgainAfter = 50 * time.Millisecond
)

var errSilentCopies = errors.New("the volume is still a clone, because some of its copies did not answer: see `causeway status`, and run the command again")

// checkParentIsSpare keeps a clone's parent while a copy is stale or lacks blocks, since the parent may have the last good copy of those.
// Only the copy that was resynced knows what it lacks, so every copy must answer.
func (s *Service) checkParentIsSpare(ctx context.Context, v cluster.Volume) (err error) {
	// A stale copy is not asked, and could be current by the time of the log's own check.
	if s.manager.View(func(state *placement.State) { err = state.CheckFlattenedTwice(v.ID) }); err != nil || !s.hasLevel(9) {
		return err
	}
	missing := s.manager.MeasureUnits(ctx, v.ID, wire.Usage{Missing: true})
	if at := slices.IndexFunc(missing.Units, func(bytes int64) bool { return bytes > 0 }); at >= 0 {
		return errorf(Refused, "the volume is still a clone, because its unit %d is missing %s that its parent may have: see `causeway status`, "+
			"and run the command again once those are fetched or written again", at, words.Count(int(missing.Units[at]/cluster.BlockSize), "block"))
	}
	if missing.SilentCopies > 0 {
		return errSilentCopies
	}
	return nil
}
