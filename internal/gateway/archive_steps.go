package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// answerStep takes one of the leader's steps on an archive's set.
func (a *archives) answerStep(ctx context.Context, _ cluster.Identity, q wire.ArchiveStep) (wire.ArchiveStepped, wire.Code) {
	source := archivedSnapshot{a.g, a.g.volume(q.Archive.Volume), q.Archive.Snapshot}
	if q.HasSnapshot && source.volume == nil {
		return wire.ArchiveStepped{}, wire.Busy // this gateway is behind
	}
	return a.Step(ctx, q, source)
}

// archivedSnapshot implements coder.Snapshot.
type archivedSnapshot struct {
	g      *Gateway
	volume *cluster.Volume
	id     cluster.SnapshotID
}

func (s archivedSnapshot) call(op wire.IOOp, x cluster.Extent) (reply, wire.Timed) {
	h := heir{d: s.g.dispatcher, p: newPiece(wire.IO{Scheduled: true}, terms{}.lasting(time.Now(), s.g.pipeline.deadline()))}
	r := h.call(h.piece(wire.IO{Op: op, Unit: cluster.UnitOf(s.volume.ID, x.Unit), Offset: x.Offset, Length: x.Length, Snapshot: s.id}))
	return r, h.p.timed
}

// Read implements coder.Snapshot.
func (s archivedSnapshot) Read(offset, length int64) (buf.Buf, wire.Timed, wire.Code) {
	var whole buf.Buf
	for at := int64(0); at < length; {
		x := s.volume.Layout().Locate(offset + at)
		x.Length = min(x.Length, length-at, cluster.ChunkSize-x.Offset%cluster.ChunkSize)
		r, timed := s.call(wire.Read, x)
		if r.code == wire.OK && int64(len(r.body.B)) != x.Length {
			r.code = wire.NeedsParent
		}
		if r.code == wire.OK && x.Length == length {
			return r.body, timed, wire.OK
		}
		if at == 0 {
			whole = buf.Get(int(length))
		}
		at += int64(copy(whole.B[at:], r.body.B))
		if r.body.Release(); r.code != wire.OK {
			whole.Release()
			return buf.Buf{}, wire.Timed{}, r.code
		}
	}
	return whole, wire.Timed{}, wire.OK
}

// mapsAtOnce bounds the units that are mapped side by side.
const mapsAtOnce = 16

// Stored implements coder.Snapshot.
func (s archivedSnapshot) Stored(offset, length int64) ([]bool, wire.Code) {
	layout, stored := s.volume.Layout(), make([]bool, (length+cluster.ChunkSize-1)/cluster.ChunkSize)
	type mapped struct {
		data []cluster.Extent
		code wire.Code
	}
	for units := range slices.Chunk(slices.Collect(layout.Extents(offset, length)), mapsAtOnce) {
		answers := make(chan mapped, len(units))
		for _, x := range units {
			go func() {
				data, code := s.dataIn(x)
				answers <- mapped{data, code}
			}()
		}
		for range units {
			answer := <-answers
			if answer.code != wire.OK {
				return nil, answer.code
			}
			for _, x := range answer.data {
				for at := x.Offset; at < x.Offset+x.Length; {
					inVolume := layout.VolumeOffset(x.Unit, at)
					stored[(inVolume-offset)/cluster.ChunkSize] = true
					at += min(layout.Locate(inVolume).Length, cluster.ChunkSize-inVolume%cluster.ChunkSize)
				}
			}
		}
	}
	return stored, wire.OK
}

// dataIn returns the parts of a unit's range that are not holes.
func (s archivedSnapshot) dataIn(x cluster.Extent) (data []cluster.Extent, _ wire.Code) {
	for x.Length > 0 {
		r, _ := s.call(wire.Map, x)
		extents := r.extents()
		if len(extents) == 0 {
			return nil, cmp.Or(r.code, wire.Invalid)
		}
		for _, e := range extents {
			length := min(e.Length, x.Length)
			if !e.Hole || e.Inherited {
				data = append(data, cluster.Extent{Unit: x.Unit, Offset: x.Offset, Length: length})
			}
			x.Offset, x.Length = x.Offset+length, x.Length-length
		}
	}
	return data, wire.OK
}
