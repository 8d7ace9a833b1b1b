package gateway

import (
	"log/slog"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// A gateway logs who uses which volume through it, readers too: one line before a client's first request goes on, and one with
// the bytes that it asked for once it has left. It goes by the requests themselves. So a mere listing of exports is not logged,
// and an altered attach, which need announce nothing, is.

// access is one client's use of one volume.
type access struct {
	// log has the client and the volume.
	log    *slog.Logger
	opened time.Time
	// read and written count the bytes that were asked for. Zeroings count as written.
	read, written int64
}

// accessOf describes a client that has not yet sent a request.
func accessOf(log *slog.Logger, who cluster.Caller, identity, export string, id cluster.VolumeID, mayWrite bool) access {
	log = log.With("client", identity, "address", who.Addr, "volume", export, "volume_id", id, "may_write", mayWrite)
	if who.Credential.Serial != "" {
		log = log.With("serial", who.Credential.Serial)
	}
	return access{log: log}
}

func (a *access) open() {
	if a.opened.IsZero() {
		a.opened = time.Now()
		a.log.Info("a client opened a volume")
	}
}

func (a *access) count(reads, writes bool, length int64) {
	if reads {
		a.read += length
	} else if writes {
		a.written += length
	}
}

func (a *access) note(req *frontend.Request) {
	a.open()
	a.count(req.Op == frontend.OpRead, req.Op.Writes(), req.Length)
}

func (a *access) close(at time.Time) {
	a.open()
	a.log.Info("a client closed a volume", "read_bytes", a.read, "written_bytes", a.written, "lasted", max(at.Sub(a.opened), 0).Round(time.Second))
}

// attachIdleFor ends an attach's access. Its requests go to any gateway, and so its end is not announced to each.
const attachIdleFor = 5 * time.Minute

// attachAccesses follows the workstations that send requests through this gateway by `causeway attach`.
type attachAccesses struct {
	mu   sync.Mutex
	open map[attachKey]*attachAccess
}

type attachKey struct {
	name, serial string
	volume       cluster.VolumeID
}

type attachAccess struct {
	access
	last time.Time
}

// note takes a request that has been admitted.
func (all *attachAccesses) note(log *slog.Logger, from cluster.Caller, v *cluster.Volume, mayWrite bool, io *wire.IO, now time.Time) {
	key := attachKey{from.Credential.Name, from.Credential.Serial, v.ID}
	all.mu.Lock()
	defer all.mu.Unlock()
	a := all.open[key]
	if a == nil {
		if all.open == nil {
			all.open = map[attachKey]*attachAccess{}
		}
		a = &attachAccess{access: accessOf(log.With("through", "attach"), from, key.name, v.Name, v.ID, mayWrite)}
		all.open[key] = a
		a.open()
	}
	a.last = now
	a.count(io.Op == wire.Read, io.Op.Writes(), max(int64(io.Length), 0))
}

// closeIdle ends the accesses that have had no request for some time.
func (all *attachAccesses) closeIdle(idleFor time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for key, a := range all.open {
		if time.Since(a.last) >= idleFor {
			a.close(a.last)
			delete(all.open, key)
		}
	}
}

// busy returns how many workstations have lately sent a request.
func (all *attachAccesses) busy() int {
	all.mu.Lock()
	defer all.mu.Unlock()
	names := map[string]bool{}
	for key, a := range all.open {
		if time.Since(a.last) <= AttachedFor {
			names[key.name] = true
		}
	}
	return len(names)
}
