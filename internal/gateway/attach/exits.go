package attach

import (
	"context"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/gateway"
)

// A process may keep its cache past a clean disconnect, but not past its exit. So two such disconnects count only then:
//
//   - That of a snapshot's reader with no tag. The log forgets it, since at a port a tool's next run looks the same.
//   - That of an owner which has returned, and has not written since. The connection may have been another use of the volume.

// exits has the clean disconnects that wait for their processes to exit.
type exits struct {
	mu     sync.Mutex
	leaves map[departed]wire.Leave
}

// departed is a process, and what it had open.
type departed struct {
	process  frontend.Process
	volume   cluster.VolumeID
	snapshot string
}

// keep returns the disconnect that a later one replaces, if any.
func (e *exits) keep(who departed, q wire.Leave) (earlier wire.Leave, found bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.leaves == nil {
		e.leaves = map[departed]wire.Leave{}
	}
	earlier, found = e.leaves[who]
	e.leaves[who] = q
	return earlier, found
}

// take returns the disconnects that need wait no longer.
func (e *exits) take(exited func(frontend.Process) bool) (leaves []wire.Leave) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for who, q := range e.leaves {
		if exited(who.process) {
			leaves = append(leaves, q)
			delete(e.leaves, who)
		}
	}
	return leaves
}

// readingProcess is the gateway.Lister of a snapshot's reader with no tag.
type readingProcess struct {
	*Attachment
	process  frontend.Process
	snapshot string
	// name is its hostName, if the log takes that.
	name cluster.Nonce
}

func (a *Attachment) listerFor(found *wire.Attached, name gateway.ExportName, client frontend.ClientInfo) gateway.Lister {
	if name.Snapshot == "" || name.Tag != "" || client.Process == "" {
		return a
	}
	reader := readingProcess{Attachment: a, process: client.Process, snapshot: name.Snapshot}
	if found.ListsProcesses {
		reader.name = a.hostName(client.Process)
	}
	return reader
}

// ListCache implements gateway.Lister.
func (r readingProcess) ListCache(ctx context.Context, q wire.Register) (wire.Registered, error) {
	q.Process = r.name
	return r.Attachment.ListCache(ctx, q)
}

// Leave implements gateway.Lister. It keeps the latest disconnect back, and passes on the one before.
func (r readingProcess) Leave(ctx context.Context, q wire.Leave) error {
	if q.Unopened || r.cfg.Exited(r.process) {
		return r.Attachment.Leave(ctx, q)
	}
	if earlier, found := r.exits.keep(departed{r.process, q.Volume, r.snapshot}, q); found {
		return r.Attachment.Leave(ctx, earlier)
	}
	return nil
}

// Leave implements gateway.Registry. The repeat at an exit frees nothing if the process has since written under a later generation.
func (p *program) Leave(ctx context.Context, q wire.Leave) error {
	err := p.a.Leave(ctx, q)
	returnedAndLeft := q.DisconnectedWithCache && !p.Standing().TurnedAway
	if err == nil && returnedAndLeft && p.process != "" && !p.Request().Plain {
		q.Orderly, q.DisconnectedWithCache = true, false
		p.a.exits.keep(departed{process: p.process, volume: q.Volume}, q)
	}
	return err
}
