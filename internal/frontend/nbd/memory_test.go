package nbd_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
)

// countReads answers all reads from one buffer, so that a test can fill the
// real budgets without using the memory. It counts the bytes asked for.
func (r *rig) countReads() *atomic.Int64 {
	asked, data := new(atomic.Int64), buf.Buf{B: make([]byte, nbd.MaxPayload)}
	r.Backend["a"].Intercept = func(q *frontend.Request) {
		asked.Add(q.Length)
		q.DoneRead(data.Slice(0, int(q.Length)))
	}
	return asked
}

// stuck adds clients that send reads for as long as they can, and take no replies.
func (r *rig) stuck(clients int, length uint32) {
	for range clients {
		c := r.opened()
		go func() {
			var err error
			for err == nil {
				_, err = c.Write(proto.Header{Command: proto.CmdRead, Length: length}.Append(nil))
			}
		}()
		synctest.Wait()
	}
}

func (r *rig) timeReads(count, length int) time.Duration {
	c, start := r.client("a", nbdclient.Options{}), time.Now()
	results := make(chan error, count)
	for range count {
		must(r.t, c.Start(&nbdclient.Request{Command: proto.CmdRead, Data: make([]byte, length), Done: func(err error) { results <- err }}))
	}
	for range count {
		must(r.t, <-results)
	}
	return time.Since(start)
}

func TestOneConnectionIsBounded(t *testing.T) {
	for length, want := range map[uint32]int64{1: 16384, 1 << 20: 64 << 20, nbd.MaxPayload: 64 << 20} {
		withRig(t, func(t *testing.T, r *rig) {
			asked := r.countReads()
			r.stuck(1, length)
			time.Sleep(time.Hour)
			if asked.Load() != want || r.open.Load() != 1 {
				t.Errorf("reads of %d: %d bytes held, want %d; %d connections", length, asked.Load(), want, r.open.Load())
			}
		})
	}
}

func TestStuckClientsDoNotDelayOthers(t *testing.T) {
	for _, length := range []uint32{1 << 20, 4 << 20, nbd.MaxPayload} {
		withRig(t, func(t *testing.T, r *rig) {
			asked := r.countReads()
			r.stuck(75, length)
			if asked.Load() > 1<<30 {
				t.Errorf("reads of %d hold %d bytes", length, asked.Load())
			}
			if took := r.timeReads(100, 4096) + r.timeReads(4, 4<<20); took != 0 {
				t.Errorf("reads of %d delayed another client by %v", length, took)
			}
		})
	}
}

func TestStoppedClientsAreEvictedWhenOthersWait(t *testing.T) {
	for name, c := range map[string]struct {
		stuck, stuckLength, length int
	}{
		"large requests": {12, nbd.MaxPayload, nbd.MaxPayload},
		"every pool":     {192, 4 << 20, 4096},
	} {
		withRig(t, func(t *testing.T, r *rig) {
			r.countReads()
			idle := r.client("a", nbdclient.Options{})
			r.stuck(c.stuck, uint32(c.stuckLength))
			if took := r.timeReads(1, c.length); took != 5*time.Second {
				t.Errorf("%s: the read took %v", name, took)
			}
			must(t, idle.Read(make([]byte, 1), 0))
		})
	}
}

func TestClientsThatWaitForTheBackendAreNotEvicted(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.Backend["ro"].Intercept = func(q *frontend.Request) { time.AfterFunc(15*time.Second, func() { q.Done(frontend.IOError) }) }
		const clients = 20 // more than the shared pool has room for
		results, p := make(chan error, clients), make([]byte, nbd.MaxPayload)
		for range clients {
			c := r.client("ro", nbdclient.Options{})
			go func() { results <- c.Read(p, 0) }()
		}
		for range clients {
			if err := <-results; err != nbd.EIO {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestRequestsWithNoRouteDelayNoOtherVolume(t *testing.T) {
	for _, c := range []struct{ clients, length int }{{300, 1 << 20}, {150, 4 << 20}, {30, 8 << 20}, {10, nbd.MaxPayload}} {
		withRig(t, func(t *testing.T, r *rig) {
			r.countReads()
			r.Backend["ro"].Intercept = func(q *frontend.Request) { time.AfterFunc(15*time.Second, func() { q.Done(frontend.IOError) }) }
			for range c.clients {
				waiting := r.greet(proto.FixedNewstyle | proto.NoZeroes)
				waiting.write(proto.AppendOption(nil, proto.OptExportName, []byte("ro")))
				waiting.read(10)
				waiting.write(bytes.Repeat(proto.Header{Command: proto.CmdRead, Length: uint32(c.length)}.Append(nil), 64))
				synctest.Wait()
			}
			if took := r.timeReads(100, 4096) + r.timeReads(4, 8<<20) + r.timeReads(2, nbd.MaxPayload); took != 0 {
				t.Errorf("%+v delayed a healthy volume by %v", c, took)
			}
			t.Cleanup(func() { time.Sleep(time.Hour) }) // for the requests to end
		})
	}
}

func TestRequestsLeftBehindByADeadClientAreDropped(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		var submitted atomic.Int64
		r.Backend["a"].Intercept = func(q *frontend.Request) {
			submitted.Add(1)
			time.AfterFunc(time.Second, func() { q.Done(frontend.OK) })
		}
		c := r.opened()
		c.write(bytes.Repeat(proto.Header{Command: proto.CmdTrim, Length: 1}.Append(nil), 16390))
		synctest.Wait()
		must(t, c.Close())
		time.Sleep(time.Minute)
		if submitted.Load() != 16384 {
			t.Errorf("%d requests were submitted, though only 16,384 fitted while the client lived", submitted.Load())
		}
	})
}
