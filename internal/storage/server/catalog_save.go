package server

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// catalogPause is the least time between two saves, unless an operator's command waits for the second.
const catalogPause = 200 * time.Millisecond

// answerSave returns once the disk has all that the log has told this server, and what the leader adds.
func (c *catalog) answerSave(ctx context.Context, _ cluster.Identity, q wire.Save) (struct{}, wire.Code) {
	saved := make(chan error, 1)
	c.mu.Lock()
	if q.Done.Request != 0 {
		c.noteDone(q.Done)
	}
	if v := q.Volume; v != nil && !c.destroyed.Has(v.ID) {
		c.entrust(v.ID)
		if v.At > c.volumes[v.ID].At {
			c.describe(*v)
		}
	}
	c.waiting = append(c.waiting, saved)
	c.saving.Hurry()
	c.mu.Unlock()
	select {
	case err := <-saved:
		if err == nil {
			return struct{}{}, wire.OK
		}
	case <-ctx.Done():
	}
	return struct{}{}, wire.Busy
}

// takeWaiting returns those whom a save that begins after it will serve.
func (c *catalog) takeWaiting() []chan<- error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.saving.Served()
	waiting := c.waiting
	c.waiting = nil
	return waiting
}

// catalogSaver keeps the file up to date. Only its chore uses it.
type catalogSaver struct {
	s     *Server
	ready bool
	// pause is the rest after a save, which grows while they fail.
	pause time.Duration
}

func (cs *catalogSaver) save() {
	s, c := cs.s, cs.s.catalog
	if cs.ready = cs.ready || s.awaitOldPendingReplicas(); !cs.ready { // the store has failed, or the server is stopping
		return
	}
	waiting := c.takeWaiting()
	err := s.writeCatalog(s.fs)
	for _, saved := range waiting {
		saved <- err
	}
	if err == nil && c.file.rewriteDue() {
		c.wantRewrite()
		err = s.writeCatalog(s.fs)
	}
	if err == nil {
		cs.pause = catalogPause
		return
	}
	if cs.pause == catalogPause && s.retired.Load() == nil {
		s.log.Warn("cannot save the file "+catalogFile+", which a restore of the managers reads; trying again", "error", err)
	}
	cs.pause = min(2*cs.pause, time.Minute)
	c.saving.BackOff(cs.pause)
	c.saving.Wake()
}

// saveLast follows the chore's last run.
func (cs *catalogSaver) saveLast() {
	if cs.ready && cs.s.catalog.saving.Wanted() {
		_ = cs.s.writeCatalog(cs.s.fs) // a failure loses no more than a crash would
	}
}

func (c *catalog) wantRewrite() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rewrite = true
}

// dropDestroyedSoon asks for a save if that would free the data of destroyed volumes.
func (c *catalog) dropDestroyedSoon(s *Server) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(s.destroyedStrays(c.destroyed)) > 0 {
		c.saving.Wake()
	}
}

// writeCatalog saves the catalog, and only then deletes the data of destroyed volumes: a restore takes
// a copy that a catalog lists, and that has no data, for one that was never written.
func (s *Server) writeCatalog(fsys disk.FS) error {
	edit, whole := s.catalog.nextEdit(s)
	if why := s.retired.Load(); why != nil { // a server that has retired lists no units
		return *why
	}
	write := s.catalog.file.add
	if whole {
		write = s.catalog.file.replace
	}
	err := write(fsys, wire.Marshal(edit))
	if err != nil {
		s.catalog.wantRewrite()
		if !whole {
			return s.writeCatalog(fsys)
		}
	}
	// A disk may be too full to take the file until that data has gone. It then does without one for a moment.
	if doomed := s.destroyedStrays(edit.Destroyed); len(doomed) > 0 && (err == nil || removeCatalog(fsys) == nil) {
		s.dropStrays(doomed)
	}
	return err
}

func removeCatalog(fsys disk.FS) error {
	if err := fsys.Remove(catalogFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fsys.SyncDir()
}
