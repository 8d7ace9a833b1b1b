package load_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/load"
)

// disconnectCounter counts the requests to disconnect that are written to it.
type disconnectCounter struct {
	net.Conn
	cleanDisconnects *atomic.Int64
}

func (c disconnectCounter) Write(p []byte) (int, error) {
	if len(p) == proto.HeaderSize {
		if h, ok := proto.ParseHeader((*[proto.HeaderSize]byte)(p)); ok && h.Command == proto.CmdDisconnect {
			c.cleanDisconnects.Add(1)
		}
	}
	return c.Conn.Write(p)
}

func TestEveryConnectionEndsInOrder(t *testing.T) {
	withRig(t, false, func(r *rig) {
		var cleanDisconnects atomic.Int64
		r.add(load.Workload{Mix: load.Small(0.5, 0), Depth: 4}).Dial = func(ctx context.Context) (net.Conn, error) {
			conn, err := r.pipes.Dial(ctx)
			return disconnectCounter{conn, &cleanDisconnects}, err
		}
		r.must(load.Fill(r.t.Context(), r.clients))
		r.must(r.finish(r.run(time.Second)))
		within(r.t, "the goodbyes of the fill, the run and the read-back", cleanDisconnects.Load(), 3, 3)
	})
}

func TestOnlyAReaderTakesAReadOnlyExport(t *testing.T) {
	withRig(t, false, func(r *rig) {
		r.disk.ReadOnly = true
		r.add(load.Workload{Mix: load.Small(0.5, 0), Depth: 1}).Group = "writer"
		r.add(load.Workload{Mix: load.Small(1, 0), Depth: 1}).Group = "reader"
		if err := load.Fill(r.t.Context(), r.clients); !errors.Is(err, load.ErrReadOnly) {
			r.t.Errorf("the fill gave %v", err)
		}
		run, err := load.Start(r.t.Context(), load.Config{Clients: r.clients})
		r.must(err)
		time.Sleep(time.Second)
		r.must(r.finish(run))
		within(r.t, "the writer's read-only exports", run.Total("writer").ReadOnly, 19, 21)
		within(r.t, "the reader's reads", run.Total("reader").Reads, 990, 1010)
	})
}
