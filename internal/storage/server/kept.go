package server

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"causeway/internal/base/buf"
	"causeway/internal/base/chores"
	"causeway/internal/base/disk"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// Why a resync destroys no readable block for an unreadable one.
//
// A primary sends a block as bad if it cannot read it, and nothing proves that the learner's is up to date. The learner
// must not serve its own, which may be old. But it may also be the last good copy. So before the learner takes
// such a chunk, it writes what it can read of those blocks to files, and it refuses the chunk if that fails.
// Only an operator puts them back. A file goes once its blocks can be read again, or its volume is destroyed.
// Reading them in another history of the unit shows nothing, since an operator may go back to the first. So a file
// names the last loss that had been accepted when it was written, and after the next only an operator deletes it.

const (
	keptPrefix = "kept-"
	// keptSuffix ends a file's name: the cluster, the unit, its history, the offset in it, the size, and a checksum of the content.
	keptSuffix = ".%x-%x-%x-%x-%x-%x"
	// keptWhenFull is how many files may take of the space that a full server has left.
	keptWhenFull   = 16
	clearKeptEvery = 5 * time.Second
)

// keptFiles counts the files. Its turn is held while they are written or deleted, which waits for the disk.
type keptFiles struct {
	turn  *semaphore.Weighted
	count atomic.Int64

	s        *Server
	clearing chores.Chore
}

func (k *keptFiles) init(s *Server) { k.s, k.turn = s, semaphore.NewWeighted(1) }

// keptRun is the range of a unit that one file holds.
type keptRun struct {
	unit cluster.UnitID
	// history is the unit's Accepted.
	history cluster.Epoch
	offset  int64
	size    int
}

// name begins with what an operator needs: the volume, and the offset in it. The ID tells it from a later one of its name.
func (k *keptFiles) name(run keptRun, data []byte) string {
	s := k.s
	s.catalog.mu.Lock()
	v, described := s.catalog.volumes[run.unit.Volume()]
	s.catalog.mu.Unlock()
	layer, offset := cluster.SplitOffset(run.offset)
	where := fmt.Sprintf("unit-%d-of-volume-%d-at-%d", run.unit.Index(), run.unit.Volume(), offset)
	if described && !v.SizesUnknown {
		where = fmt.Sprintf("%s-id-%d-at-%d", url.PathEscape(v.Name), v.ID, v.Layout().VolumeOffset(run.unit.Index(), offset))
	}
	if layer != 0 {
		where = fmt.Sprintf("layer-%d-of-%s", layer, where)
	}
	return keptPrefix + where + fmt.Sprintf(keptSuffix, uint64(s.member.Joined().Cluster), uint64(run.unit), run.history, run.offset, run.size, crc32.ChecksumIEEE(data))
}

// parse returns false for a file that is not this cluster's.
func (k *keptFiles) parse(name string) (run keptRun, ok bool) {
	var of, sum uint64
	_, err := fmt.Sscanf(name[max(strings.LastIndex(name, "."), 0):], keptSuffix, &of, &run.unit, &run.history, &run.offset, &run.size, &sum)
	return run, err == nil && strings.HasPrefix(name, keptPrefix) && of == uint64(k.s.member.Joined().Cluster) && 0 < run.size && run.size <= cluster.ChunkSize
}

// applyKeeping gives the replica a chunk once the blocks that it spoils are in files. Later changes wait for it there.
func (u *unit) applyKeeping(change replica.Change, spoilt store.Mask, call *link.Request) {
	defer change.Data.Release()
	if err := u.s.kept.keep(keptRun{u.id, u.record().Accepted, change.Offset, cluster.ChunkSize}, spoilt); err != nil {
		u.s.log.Warn("a resync cannot go on until it has kept the blocks that the primary cannot read", "unit", u.id, "offset", change.Offset, "error", err)
		call.Reply(wire.NoSession, nil, buf.Buf{})
		return
	}
	u.do(func(r *replica.Replica) { r.Apply(&change) })
}

// keepDoomed writes to files some blocks that a replaced copy is about to delete, each under the layer that has it there.
func (u *unit) keepDoomed(doomed []unprovenBlock) error {
	for len(doomed) > 0 {
		chunk, content, blocks := doomed[0].chunk, make([]byte, cluster.ChunkSize), store.Mask{}
		for ; len(doomed) > 0 && doomed[0].chunk == chunk; doomed = doomed[1:] {
			copy(store.Block(content, doomed[0].number), doomed[0].data)
			blocks.Set(doomed[0].number)
		}
		run := keptRun{u.id, u.record().Accepted, chunk * cluster.ChunkSize, cluster.ChunkSize}
		if err := u.s.kept.write(run, content, blocks); err != nil {
			return err
		}
	}
	return nil
}

// keep writes what can be read of some blocks of a chunk to files.
func (k *keptFiles) keep(chunk keptRun, blocks store.Mask) error {
	s := k.s
	for attempts := (retries{}); ; {
		data, bad, err := s.readPromptly(s.store.Read, chunk.unit, chunk.offset, chunk.size)
		if err != nil {
			return err
		}
		err = k.write(chunk, data.B, blocks.Without(bad.Blocks))
		data.Release()
		blocks = blocks.And(bad.Failed)
		pause, again := attempts.next(s.settings().StallAfter) // the primary has been asking for them for longer
		if err != nil || blocks.Empty() || !again {
			return err
		}
		if !wait.Sleep(s.ctx, pause) {
			return s.ctx.Err()
		}
	}
}

func (k *keptFiles) write(chunk keptRun, content []byte, blocks store.Mask) error {
	s := k.s
	if err := k.turn.Acquire(s.ctx, 1); err != nil {
		return err
	}
	defer k.turn.Release(1)
	for first, n := range blocks.Runs() {
		data := content[first*cluster.BlockSize:][:n*cluster.BlockSize]
		name := k.name(keptRun{chunk.unit, chunk.history, chunk.offset + int64(first)*cluster.BlockSize, len(data)}, data)
		if earlier, err := disk.ReadFile(s.fs, name); err == nil && bytes.Equal(earlier, data) {
			continue // many files can take longer than a session lasts, so the next one must not begin again
		}
		if s.store.Usage().Full && k.count.Load() >= keptWhenFull {
			return store.ErrNoSpace
		}
		if err := disk.WriteFile(s.fs, name, data); err != nil {
			return err
		}
		k.count.Add(1)
		k.clearing.WakeIn(clearKeptEvery)
		s.log.Warn("the primary cannot read some blocks; a stale copy's, which may be old, are kept in a file", "file", name)
	}
	return s.fs.SyncDir() // an earlier process may have ended before it did that
}

// find counts the files before the first report, which would otherwise deny them.
func (k *keptFiles) find() error {
	names, err := k.s.fs.List()
	for _, name := range names {
		if strings.HasPrefix(name, keptPrefix) {
			k.count.Add(1)
		}
	}
	return err
}

// clear counts this cluster's files, and deletes those that are needless.
// So is one that a crash left half written: the resync had yet to overwrite its blocks.
func (k *keptFiles) clear() {
	if err := k.clearOnce(); err != nil || k.count.Load() > 0 {
		k.clearing.WakeIn(clearKeptEvery)
	}
}

func (k *keptFiles) clearOnce() error {
	s := k.s
	if err := k.turn.Acquire(s.ctx, 1); err != nil {
		return err
	}
	defer k.turn.Release(1)
	names, err := s.fs.List()
	if err != nil {
		return err
	}
	var count int64
	for _, name := range names {
		whole, halfWritten := strings.CutSuffix(name, ".tmp")
		run, ok := k.parse(whole)
		if ok && (halfWritten || k.needless(run)) {
			err = errors.Join(err, s.fs.Remove(name))
		} else if ok {
			count++
		}
	}
	k.count.Store(count)
	return err
}

// needless reports whether a range's volume is destroyed, or this server can read it from a current copy of its history: it has been fetched, or written anew.
func (k *keptFiles) needless(run keptRun) bool {
	s := k.s
	s.catalog.mu.Lock()
	destroyed := s.catalog.destroyed.Has(run.unit.Volume())
	s.catalog.mu.Unlock()
	u := s.unit(run.unit)
	current := func(r *replica.Replica) bool {
		return r.Record().Current(s.id) && r.Record().Accepted == run.history && !r.InDoubt() && !r.Stopped()
	}
	if destroyed || u == nil || !look(u, current) {
		return destroyed
	}
	return k.readableInEveryLayer(run) && look(u, current) // a copy that was deleted meanwhile reads as zeros
}

// readableInEveryLayer goes from the top, since a merge may move the blocks down at any time, and their layer's number is reused.
func (k *keptFiles) readableInEveryLayer(run keptRun) bool {
	s := k.s
	_, inUnit := cluster.SplitOffset(run.offset)
	for _, l := range slices.Backward(s.store.Layers(run.unit).Layers.WithBottom()) {
		data, bad, err := s.readPromptly(s.store.Read, run.unit, l.Number.At(inUnit), run.size)
		if err != nil {
			return false
		}
		data.Release()
		if !bad.Blocks.Empty() {
			return false
		}
	}
	return true
}
