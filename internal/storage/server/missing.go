package server

import (
	"context"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

const (
	// passChunks bounds the chunks that each copy lists for one pass.
	passChunks = 256
	// A pass ends after so many chunks in a row of which nothing could be had.
	passFailures = 4
	// The pause after a pass that gained nothing doubles within these bounds, to spare a failing disk.
	minFetchPause, maxFetchPause = time.Second, 30 * time.Second
)

// fetchMissing carries out a replica.Fetch.
func (u *unit) fetchMissing() {
	for pause, more := minFetchPause, true; more; more = get(u, (*replica.Replica).FetchMore) {
		if u.fetchPass() {
			pause = minFetchPause
		} else if pause = min(2*pause, maxFetchPause); !wait.Sleep(u.s.ctx, pause/2) {
			return
		}
	}
}

// fetchPass tries some of the chunks that any current copy lacks blocks of, and reports whether it got any.
func (u *unit) fetchPass() (gained bool) {
	m, err := u.newReadRepair(0)
	if err != nil {
		return false
	}
	chunks := u.s.store.MissingChunks(u.id, passChunks)
	digest, alike := u.s.store.Shortfall(u.id).Digest, len(m.secondaries) > 0
	for _, with := range m.secondaries {
		theirs, err := u.s.inspectPromptly(with.ctx, with.peer, wire.Inspect{Session: with.session, Op: wire.InspectMissing})
		if err != nil {
			return false
		}
		u.do(func(r *replica.Replica) { r.Lacks(with.session, len(theirs.Chunks) > 0) })
		alike = alike && theirs.Digest == digest
		for _, chunk := range theirs.Chunks {
			if !slices.Contains(chunks, chunk) {
				chunks = append(chunks, chunk)
			}
		}
	}
	if alike && digest == u.s.store.Shortfall(u.id).Digest {
		u.releaseSources(m, digest)
	}
	failures := 0
	for _, chunk := range chunks {
		found, err := u.checkChunk(u.s.pacer.Repair, chunk)
		if err == nil && found.fetched > 0 {
			gained, failures = true, 0
		} else if failures++; failures == passFailures {
			break
		}
	}
	return gained
}

// releaseSources is called when all current copies are missing the same blocks, which
// have this digest. It asks the log to let go of each source that has none of them. The
// request names the epoch in which the copies were looked at, and a new copy takes a new epoch.
func (u *unit) releaseSources(m *readRepair, digest uint64) {
	s := u.s
	for _, id := range u.record().Sources {
		if digest != 0 {
			peer := s.partner(id)
			if peer == nil || s.member.View().Node(id).Down {
				continue
			}
			if its, err := s.inspectPromptly(s.ctx, peer, wire.Inspect{Session: wire.Session{Unit: u.id}, Op: wire.InspectMissing}); err != nil || its.Digest != digest {
				continue
			}
		}
		ctx, cancel := context.WithTimeout(s.ctx, wire.ChangeWait)
		changed, _ := s.member.Change(ctx, wire.Change{Kind: wire.ReleaseSource, Partner: id, Claims: []wire.Claim{{Unit: u.id, Epoch: m.donors.Epoch}}})
		cancel()
		s.adoptAnswer(changed) // if there is none, the next pass asks again
		return
	}
}
