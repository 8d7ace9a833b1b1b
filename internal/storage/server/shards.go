package server

import (
	"slices"

	"causeway/internal/base/buf"
	"causeway/internal/base/procs"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// storedUnits lists the store's units, without the shards of archives. Those are package keeper's.
func (s *Server) storedUnits() []cluster.UnitID {
	return slices.DeleteFunc(s.store.Units(), cluster.UnitID.IsShard)
}

// shardHost implements keeper.Host, so that shards share the units' watchdog, scheduler and access lists.
type shardHost struct{ s *Server }

func (h shardHost) Member() *member.Member { return h.s.member }
func (h shardHost) Spawn(f func())         { h.s.spawn(f) }

func (h shardHost) Read(id cluster.UnitID, offset int64, size int, done func(buf.Buf, store.CorruptError, error)) {
	s := h.s
	fromCache := func() (cached bool) {
		data := buf.Get(size)
		if cached = s.store.TryRead(id, offset, data.B); cached {
			done(data, store.CorruptError{}, nil)
		} else {
			data.Release()
		}
		return cached
	}
	carefully := func() {
		if s.procs.GiveWay(size); !fromCache() {
			done(s.readPromptly(s.store.Read, id, offset, size))
		}
	}
	miss, missed := s.store.Miss(id, offset, size)
	if !missed {
		if size > procs.Small || !fromCache() {
			s.spawn(carefully)
		}
		return
	}
	began := s.watchdog.beginRead()
	miss.Fetch(func(data buf.Buf, ok bool) {
		s.watchdog.endRead(began, size)
		if ok {
			done(data, store.CorruptError{}, nil)
		} else {
			s.spawn(carefully)
		}
	})
}

func (h shardHost) ReadDisk(id cluster.UnitID, chunk int64) (buf.Buf, store.CorruptError, error) {
	data, bad, _, err := h.s.verifyChunk(id, chunk)
	return data, bad, err
}

func (h shardHost) DiskHung() bool { return h.s.hangs.hung.Load() }

func (h shardHost) DiskAnswers(id cluster.UnitID, offset int64) bool {
	data, _, err := h.s.readPromptly(h.s.store.Verify, id, offset, cluster.BlockSize)
	data.Release()
	return err == nil
}

func (h shardHost) Arrive(call *link.Request, q *wire.ShardRead) {
	h.s.noteRequest(call, &wire.IO{Length: q.Length, Demand: q.Demand})
}

func (h shardHost) Timed(call *link.Request) wire.Timed {
	timed := h.s.adviser.answer(call)
	timed.Route.Primary = uint32(h.s.id)
	return timed
}

func (h shardHost) Missed(volume cluster.VolumeID, judged wire.Judged) (wire.Access, bool) {
	return h.s.access.missedBy(&wire.IO{Unit: cluster.UnitOf(volume, 0), Judged: judged})
}

// snapshotBytes returns the most that a unit stores of a snapshot.
func (s *Server) snapshotBytes(id cluster.UnitID, snapshot cluster.SnapshotID) (bytes int64) {
	layers, _ := s.store.Layers(id).Layers.Of(snapshot)
	byLayer := s.store.LayerBytes(id)
	for _, layer := range layers.WithBottom() {
		bytes += byLayer[layer.Number]
	}
	return bytes
}
