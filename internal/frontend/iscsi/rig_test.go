package iscsi_test

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"

	"causeway/internal/cluster/iqn"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/iscsi"
	"causeway/internal/testbed/iscsiclient"
	"causeway/internal/testbed/nbdtest"
)

const (
	diskSize  = 16 << 20
	initiator = "iqn.1993-08.org.debian:edit1"
)

var target = iqn.Target{Volume: "a"}.String()

// rig is a target in virtual time. It is its own backend, to record its exports' use.
type rig struct {
	*testing.T
	nbdtest.Backend
	disk   *nbdtest.Disk
	server *iscsi.Server
	pipes  *nbdtest.Pipes

	mu               sync.Mutex
	clients          []frontend.ClientInfo
	cleanDisconnects []bool // of the exports that have ended
	held             []*frontend.Request
}

type recorded struct {
	frontend.Export
	r *rig
}

func (e recorded) Withdraw() { e.Close(false) }

func (e recorded) Close(orderly bool) {
	e.r.mu.Lock()
	defer e.r.mu.Unlock()
	e.r.cleanDisconnects = append(e.r.cleanDisconnects, orderly)
}

func (r *rig) Open(ctx context.Context, name string, client frontend.ClientInfo) (frontend.Export, error) {
	export, err := r.Backend.Open(ctx, name, client)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clients = append(r.clients, client)
	return recorded{export, r}, nil
}

// withRig also checks that, whatever f did, every export is closed and all memory comes back.
func withRig(t *testing.T, f func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, disk: &nbdtest.Disk{Size: diskSize}, pipes: nbdtest.NewPipes()}
		r.Backend = nbdtest.Backend{"a": r.disk}
		log := slog.New(slog.DiscardHandler)
		r.server = &iscsi.Server{Backend: r, Budget: core.NewBudget(log), Log: log}
		ctx, stop := context.WithCancel(t.Context())
		served := make(chan error)
		go func() { served <- r.server.Serve(ctx, r.pipes) }()
		defer func() {
			stop()
			r.must(<-served)
			r.release()
			if len(r.clients) != len(r.cleanDisconnects) || !r.server.Budget.Unused() {
				t.Errorf("%d of %d exports were closed, and the budget's being unused is %v", len(r.cleanDisconnects), len(r.clients), r.server.Budget.Unused())
			}
		}()
		f(r)
	})
}

func (r *rig) must(err error) {
	r.Helper()
	r.expect(err, nil)
}

func (r *rig) expect(got, want error) {
	r.Helper()
	if got != want {
		r.Fatalf("got %v, want %v", got, want)
	}
}

func (r *rig) dial() net.Conn {
	conn, err := r.pipes.Dial(r.Context())
	r.must(err)
	return conn
}

func (r *rig) login(keys ...string) *iscsiclient.Client {
	r.Helper()
	c, err := iscsiclient.Login(r.dial(), initiator, target, keys...)
	r.must(err)
	return c
}

// hold makes the disk keep its requests until release.
func (r *rig) hold() {
	r.disk.Intercept = func(q *frontend.Request) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.held = append(r.held, q)
	}
}

// release serves the requests that are held, and returns how many they were.
func (r *rig) release() int {
	synctest.Wait()
	r.mu.Lock()
	held := r.held
	r.held = nil
	r.mu.Unlock()
	for _, q := range held {
		r.disk.Serve(q)
	}
	synctest.Wait()
	return len(held)
}

func filled(b byte, length int) []byte { return bytes.Repeat([]byte{b}, length) }

func (r *rig) expectOnDisk(offset int64, want []byte) {
	r.Helper()
	got := make([]byte, len(want))
	r.disk.Read(got, offset)
	if !bytes.Equal(got, want) {
		r.Fatalf("the disk has %x... at %d, want %x...", got[:4], offset, want[:4])
	}
}
