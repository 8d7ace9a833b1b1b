package snapshots

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// leader makes and deletes the snapshots of a story's volume in a manager's name, and reads them in a gateway's.
type leader struct {
	*sim.Story
	last cluster.SnapshotID
}

type placedUnit struct {
	placement.Unit
	primary string
}

func (l *leader) units() (units []placedUnit) {
	l.View(func(state *placement.State) {
		for _, u := range state.UnitsOf(state.VolumeNamed("v").ID) {
			units = append(units, placedUnit{*u, state.Name(u.Primary)})
		}
	})
	return units
}

// round takes one step on every unit, and fails unless all answer OK. It returns their answers, for the next.
func (l *leader) round(op wire.SnapshotOp, id cluster.SnapshotID, before []wire.SnapshotUnit) ([]wire.SnapshotUnit, error) {
	ctx, cancel := context.WithTimeout(l.Context(), 300*time.Millisecond)
	defer cancel()
	units := l.units()
	answers, errs := make([]wire.SnapshotUnit, len(units)), make([]error, len(units))
	var calls sync.WaitGroup
	for i, u := range units {
		q := wire.Snapshot{Op: op, ID: id, Hold: 20 * time.Millisecond, Units: []wire.SnapshotUnit{{Unit: u.ID}}}
		if before != nil {
			q.Units[0] = before[i]
		}
		calls.Go(func() {
			peer := l.LinksOf(l.Managers[0].Name).Peer(u.primary, link.Main)
			got, err := link.Ask[wire.Snapshot, []wire.SnapshotUnit](ctx, peer, wire.KindSnapshot, q)
			if errs[i] = err; err == nil {
				answers[i] = got[0]
			}
			if answers[i].Code != wire.OK {
				errs[i] = answers[i].Code
			}
		})
	}
	calls.Wait()
	return answers, errors.Join(errs...)
}

// try makes a snapshot, with a pause between its two rounds. One that fails must be deleted.
func (l *leader) try(pause time.Duration) (cluster.SnapshotID, error) {
	l.last++
	held, err := l.round(wire.HoldWrites, l.last, nil)
	if err == nil {
		time.Sleep(pause)
		_, err = l.round(wire.Cut, l.last, held)
	}
	return l.last, err
}

func (l *leader) snapshot() cluster.SnapshotID {
	l.Helper()
	id, err := l.try(0)
	l.Must(err)
	return id
}

func (l *leader) deleted(id cluster.SnapshotID) bool {
	_, err := l.round(wire.DeleteSnapshot, id, nil)
	return err == nil
}

func (l *leader) delete(id cluster.SnapshotID) {
	l.Helper()
	l.Await("a deletion", func() bool { return l.deleted(id) })
}

// readChunk reads one chunk of a snapshot from its primary, and asks again while that is busy.
func (l *leader) readChunk(id cluster.SnapshotID, chunk int64) (data []byte, code wire.Code) {
	l.Helper()
	l.Await("an answer to a read", func() bool {
		units := l.units()
		u, at := units[chunk*cluster.ChunkSize/units[0].Size], chunk*cluster.ChunkSize%units[0].Size
		io := wire.IO{Op: wire.Read, Unit: u.ID, Epoch: u.Epoch, Offset: at, Length: cluster.ChunkSize, Snapshot: id}
		answered := make(chan struct{})
		l.LinksOf("g2").Peer(u.primary, link.Main).Call(wire.KindIO, io.Append(nil), buf.Buf{}, func(c wire.Code, _ []byte, body buf.Buf) {
			data, code = bytes.Clone(body.B), c
			close(answered)
		})
		<-answered
		return code != wire.Busy && code != wire.Stale
	})
	return data, code
}

func (l *leader) read(id cluster.SnapshotID) (image []byte) {
	l.Helper()
	for chunk := range int64(volumeSize / cluster.ChunkSize) {
		data, code := l.readChunk(id, chunk)
		if code != wire.OK {
			l.Fatalf("chunk %d of snapshot %d gave %v", chunk, id, code)
		}
		image = append(image, data...)
	}
	return image
}

func (l *leader) expect(id cluster.SnapshotID, want []byte) {
	l.Helper()
	if !bytes.Equal(l.read(id), want) {
		l.Fatalf("snapshot %d does not read as it was", id)
	}
}
