package server

import (
	"context"
	"errors"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// shedAtOnce bounds the chunks that go together. Clients' requests for them wait meanwhile, and other units' for the committer.
const shedAtOnce = 8

// answerShed drops blocks that an archive has. replica/bases.go has the rules.
//
// It waits for this server to hear that the archive is a base, so that a log which loses that entry is found out.
func (s *Server) answerShed(ctx context.Context, _ cluster.Identity, q wire.Shed) (struct{}, wire.Code) {
	u := s.unit(q.Unit)
	switch {
	case !q.Valid():
		return struct{}{}, wire.Invalid
	case u == nil || s.member.View().Epoch < q.Staged:
		return struct{}{}, wire.Busy
	}
	err := u.commit(func(r *replica.Replica, waiter any) wire.Code { return r.TakeBase(&q, waiter) })
	for i := 0; i < len(q.Runs) && err == nil; i++ {
		err = u.shedRun(ctx, &q, q.Runs[i])
	}
	return struct{}{}, refusalIn(err)
}

// refusalIn returns Busy for an error that is no code.
func refusalIn(err error) wire.Code {
	code, isCode := errors.AsType[wire.Code](err)
	if err != nil && !isCode {
		return wire.Busy
	}
	return code
}

func (u *unit) shedRun(ctx context.Context, q *wire.Shed, run wire.Run) error {
	var chunks []int64
	for chunk := range u.s.storedChunks(u.id, run.From/cluster.ChunkSize) {
		if chunk*cluster.ChunkSize >= run.To {
			break
		}
		if chunks = append(chunks, chunk); len(chunks) < shedAtOnce {
			continue
		}
		if err := u.shedChunks(ctx, q, run, chunks); err != nil {
			return err
		}
		chunks = nil
	}
	return u.shedChunks(ctx, q, run, chunks)
}

func (u *unit) shedChunks(ctx context.Context, q *wire.Shed, run wire.Run, chunks []int64) error {
	if len(chunks) == 0 || ctx.Err() != nil {
		return ctx.Err()
	}
	release, err := u.holdChunks(chunks)
	defer release()
	if err != nil {
		return err
	}
	return u.commit(func(r *replica.Replica, waiter any) wire.Code { return r.Shed(q, run, chunks, waiter) })
}

func (s *Server) answerCloseBase(_ context.Context, _ cluster.Identity, q wire.CloseBase) (struct{}, wire.Code) {
	u := s.unit(q.Unit)
	if u == nil {
		return struct{}{}, wire.Busy
	}
	return struct{}{}, refusalIn(u.commit(func(r *replica.Replica, waiter any) wire.Code { return r.CloseBase(q.Archive, waiter) }))
}

// noteBase says what a copy leaves to an archive. One that has shed all its chunks still stands for their data.
func (s *Server) noteBase(h *wire.Holding, table cluster.LayerTable) {
	if h.Base = table.Base; h.Base.Key != 0 {
		h.NeedsBase = h.Base.Open || s.hasInheritedHoles(h.Unit)
		h.Empty, h.End = false, max(h.End, table.Inherited)
	}
}
