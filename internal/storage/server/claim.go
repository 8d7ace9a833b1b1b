package server

import (
	"context"
	"errors"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// claimSpace has each required copy whose disk is full take the space for some blocks of a merge, before those are ordered.
// It first goes by what they have said of their space, so that none takes any in vain.
func (u *unit) claimSpace(chunk int64, blocks store.Mask) error {
	if blocks.Empty() {
		return nil
	}
	var fits bool
	var full []*stream
	u.do(func(r *replica.Replica) {
		fits = r.HasSpaceToCopy(blocks.Count() * cluster.BlockSize)
		for _, session := range r.MustClaim() {
			full = append(full, u.stream(session))
		}
	})
	if !fits {
		return wire.NoSpace
	}
	for _, st := range full {
		if err := st.claim(chunk, blocks); err != nil {
			return err
		}
	}
	if !u.s.store.Usage().Full {
		return nil
	}
	if code := u.s.claim(u.id, chunk, blocks); code != wire.OK {
		return code
	}
	return nil
}

// claim takes the connection that the blocks will, since clients may be waiting for their chunk.
func (st *stream) claim(chunk int64, blocks store.Mask) error {
	ctx, cancel := context.WithTimeout(st.ctx, 2*st.u.s.settings().StallAfter)
	defer cancel()
	q := wire.Inspect{Session: st.session, Op: wire.InspectClaim, Index: chunk, Want: blocks}
	_, err := link.Ask[wire.Inspect, wire.Inspected](ctx, st.peer.main, wire.KindInspect, q)
	return err
}

func (s *Server) answerClaim(from cluster.Identity, q *wire.Inspect) wire.Code {
	if s.sessionState(from, q.Session) == wire.SessionClosed {
		return wire.NoSession
	}
	return s.claim(q.Session.Unit, q.Index, q.Want)
}

func (s *Server) claim(id cluster.UnitID, chunk int64, blocks store.Mask) wire.Code {
	err := s.store.Claim(id, chunk, blocks)
	if errors.Is(err, store.ErrNoSpace) {
		return wire.NoSpace
	}
	return readCode(err)
}
