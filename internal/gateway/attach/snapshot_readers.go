package attach

import (
	"context"
	"sync"

	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/gateway"
)

// The log forgets a snapshot's reader with no tag at its clean disconnect, since a tool's next run looks the same. But a socket
// tells the runs apart, and a process may keep its cache. So the log hears of one such disconnect only once the process has exited.

// departedReaders has the clean disconnects that wait for that.
type departedReaders struct {
	mu     sync.Mutex
	leaves map[departedReader]wire.Leave
}

type departedReader struct {
	process  frontend.Process
	snapshot string
}

// readingProcess is the gateway.Lister of such a reader.
type readingProcess struct {
	*Attachment
	reader departedReader
}

func (a *Attachment) listerFor(name gateway.ExportName, client frontend.ClientInfo) gateway.Lister {
	if name.Snapshot == "" || name.Tag != "" || client.Process == "" {
		return a
	}
	return readingProcess{a, departedReader{client.Process, name.Snapshot}}
}

// Leave implements gateway.Lister. It keeps the latest disconnect back, and passes on the one before.
func (r readingProcess) Leave(ctx context.Context, q wire.Leave) error {
	if q.Unopened || r.cfg.Exited(r.reader.process) {
		return r.Attachment.Leave(ctx, q)
	}
	all := &r.departedReaders
	all.mu.Lock()
	earlier, found := all.leaves[r.reader]
	all.leaves[r.reader] = q
	all.mu.Unlock()
	if !found {
		return nil
	}
	return r.Attachment.Leave(ctx, earlier)
}

// takeExitedReaders returns the clean disconnects that need wait no longer.
func (a *Attachment) takeExitedReaders() (leaves []wire.Leave) {
	all := &a.departedReaders
	all.mu.Lock()
	defer all.mu.Unlock()
	for reader, q := range all.leaves {
		if a.cfg.Exited(reader.process) {
			leaves = append(leaves, q)
			delete(all.leaves, reader)
		}
	}
	return leaves
}
