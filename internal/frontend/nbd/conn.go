package nbd

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/nbd/proto"
)

// conn is a connection in the transmission phase.
type conn struct {
	*core.Conn
	export     frontend.Export
	info       frontend.Info
	structured bool
	horizon    horizon
	contexts   contexts
	budget     *core.Budget
	log        *slog.Logger

	// parting is set once the client's stream is known to have a clean disconnect in it, and disconnectAhead once that stream has ended too. Only the reader uses them.
	parting, disconnectAhead bool
	// writesAhead counts the writes before that clean disconnect which have yet to be started, and present is the request that is being started.
	writesAhead int
	present     proto.Header
	// openAt and clearAt are In's Fills as of the last look for the stream's end, and the last time that the export allowed writes.
	openAt, clearAt uint64
	// writtenTo is where the last write ended, and upcoming is for a look at the next header. Only the reader uses them.
	writtenTo int64
	upcoming  [proto.HeaderSize]byte
	// spilled is the memory that the reader has set aside to look ahead. See spill.go.
	spilled int64

	// idle is set while the reader waits for the next request, and over once it has read its last.
	idle, over atomic.Bool
	// noRoom is set while the sender waits for the client to read, and abandoned once it is to wait no longer.
	noRoom, abandoned atomic.Bool
	// early counts the bytes of the next reply that probes have sent. It changes only while something is being queued.
	early atomic.Int32

	mu      sync.Mutex
	pingers int // probes that want keepalives
}

// transmit serves the export that a handshake has chosen.
func transmit(ctx context.Context, h *handshake) error {
	c := &conn{export: h.export, info: h.export.Info(), structured: h.structured, budget: h.server.Budget, log: h.server.Log}
	if h.contexts.export == h.name {
		c.contexts = h.contexts
	}
	c.Conn = h.session.Transmit(core.Options{
		Conn: h.conn, Name: h.name, Device: c.info.Device, Budget: h.server.Budget, Procs: h.server.Procs, AwaitRoom: c.awaitRoom,
		Limits: c.export, ReadsToEnd: true,
	})
	defer c.Stop()

	h.session.conn.Store(c)
	err := c.receive(ctx)
	c.over.Store(true)
	c.In.Release()
	c.unspill()
	c.export.Close(err == nil || c.disconnectAhead) // a client that has closed takes no replies, so the reader may never get that far
	if err == nil || errors.Is(err, io.EOF) {
		c.Linger(ctx)
	} else {
		c.Abandon()
		c.abandoned.Store(true)
	}
	return err
}
