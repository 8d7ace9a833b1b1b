package server

import (
	"context"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// A copy job that cannot read some blocks sends the rest, so that one bad sector
// does not keep a whole unit on one copy. The new copy lists those blocks as
// missing, and is counted. Three rules keep that from becoming loss:
//
//   - A move to such a copy keeps the one that it replaces, in the unit's Sources.
//   - A resync leaves a stale copy's blocks alone where it is known to have them.
//   - The primary fetches missing blocks for both copies, from wherever they can
//     be read. Only then, or at an operator's word, does the log let a source go.

const (
	// passChunks bounds the chunks that each copy lists for one pass.
	passChunks = 256
	// A pass ends after so many chunks in a row of which nothing could be had.
	passFailures = 4
	// The pause after a pass that gained nothing doubles within these bounds, to spare a failing disk.
	minFetchPause, maxFetchPause = time.Second, 30 * time.Second
)

// markMissing says what becomes of the blocks that a chunk's source could not read.
// unread is a head since which none has been written, or zero if no copy ever will have them.
func (u *unit) markMissing(op *store.Op, c *wire.Chunk, unread cluster.Head) {
	if op.Head = unread; u.hasReached(c.Since) {
		if !op.Patch {
			op.Patch, op.Changed = true, store.Span(0, store.ChunkBlocks)
		}
		kept := op.Bad.And(c.Missing)
		op.Changed, op.Bad = op.Changed.Without(kept), op.Bad.Without(kept)
	} else if !op.Bad.Empty() && op.Bad.Without(c.Missing).Empty() {
		op.Head = c.Since // the earlier the head, the more copies have reached it
	}
}

// wantsFetch reports whether the primary has blocks to fetch, or sources to release.
func (u *unit) wantsFetch() bool {
	return u.leading && (len(u.rec.Sources) > 0 || u.partner != nil && u.partner.lacks || u.s.store.Shortfall(u.id).Blocks > 0)
}

// reviewMissing keeps one goroutine fetching for as long as there is cause.
func (u *unit) reviewMissing() {
	if u.fetching || !u.wantsFetch() {
		return
	}
	u.fetching = true
	u.s.spawn(func() {
		for pause := minFetchPause; ; {
			if u.fetchPass() {
				pause = minFetchPause
			} else if pause = min(2*pause, maxFetchPause); !wait.Sleep(u.s.ctx, pause/2) {
				return
			}
			u.mu.Lock()
			u.fetching = u.wantsFetch()
			more := u.fetching
			if u.unlock(); !more {
				return
			}
		}
	})
}

// fetchPass tries some of the chunks that either copy lacks blocks of, and reports whether it got any.
func (u *unit) fetchPass() (gained bool) {
	m, err := u.newMending(0)
	if err != nil {
		return false
	}
	chunks := u.s.store.MissingChunks(u.id, passChunks)
	if with := m.secondary; with != nil {
		theirs, err := u.s.inspectPromptly(with.ctx, with.f.peer, wire.Inspect{Session: with.session, Op: wire.InspectMissing})
		if err != nil {
			return false
		}
		_ = with.f.during(with.ctx, func() wire.Code { // a later session finds out for itself
			with.f.lacks = len(theirs.Chunks) > 0
			return wire.OK
		})
		if theirs.Digest == u.s.store.Shortfall(u.id).Digest {
			u.releaseSources(m, theirs.Digest)
		}
		for _, chunk := range theirs.Chunks {
			if !slices.Contains(chunks, chunk) {
				chunks = append(chunks, chunk)
			}
		}
	}
	failures := 0
	for _, chunk := range chunks {
		if repaired, _, err := u.checkChunk(chunk); err == nil && repaired > 0 {
			gained, failures = true, 0
		} else if failures++; failures == passFailures {
			break
		}
	}
	return gained
}

// releaseSources is called when both current copies are missing the same blocks, which
// have this digest. It asks the log to let go of each source that has none of them. The
// request names the epoch in which the copies were looked at, and a new copy takes a new epoch.
func (u *unit) releaseSources(m *mending, digest uint64) {
	s := u.s
	for _, id := range m.former {
		if digest != 0 {
			peer := s.partner(id)
			if peer == nil || s.member.View().Node(id).Down {
				continue
			}
			if its, err := s.inspectPromptly(s.ctx, peer, wire.Inspect{Session: wire.Session{Unit: u.id}, Op: wire.InspectMissing}); err != nil || its.Digest != digest {
				continue
			}
		}
		ctx, cancel := context.WithTimeout(s.ctx, askFor)
		changed, _ := s.member.Change(ctx, wire.Change{Kind: wire.ReleaseSource, Partner: id, Claims: []wire.Claim{{Unit: u.id, Epoch: m.epoch}}})
		cancel()
		s.adoptAnswer(changed) // if there is none, the next pass asks again
		return
	}
}

// shortfalls lists the copies here that are missing blocks.
func (s *Server) shortfalls() (all []wire.Shortfall) {
	for _, id := range s.store.Units() {
		if blocks := s.store.Shortfall(id).Blocks; blocks > 0 {
			all = append(all, wire.Shortfall{Unit: id, Bytes: blocks * cluster.BlockSize})
		}
	}
	return all
}
