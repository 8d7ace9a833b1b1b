package nbd_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/nbdtest"
)

type slowToOpen struct{ frontend.Backend }

func (b slowToOpen) Open(ctx context.Context, name string, client frontend.ClientInfo) (frontend.Export, error) {
	time.Sleep(time.Second)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return b.Backend.Open(ctx, name, client)
}

func TestTheTimeThatExportsTakeToOpenIsNotTheClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, pipes: nbdtest.NewPipes()}
		serve(t, &nbd.Server{Backend: slowToOpen{nbdtest.Backend{"a": {Size: 4096}}}}, r.pipes)
		c := r.greet(proto.FixedNewstyle)
		for i := range 60 {
			if replies := c.ask(proto.OptInfo, named("a", 0, 0)); !slices.Contains(replies, proto.RepAck) {
				t.Fatalf("question %d got %v", i, replies)
			}
		}
	})
}

// An idle socket sends its keepalive at once. The next would come a second later.
func TestAKeepaliveThatIsAnsweredAtOnceCounts(t *testing.T) {
	t.Parallel()
	w := watch(&nbdtest.Disk{Size: 4096})
	var sessions []frontend.Session
	for range 10 { // a busy machine may delay some
		_, session := overTCP(t, w, nbdclient.Options{})
		sessions = append(sessions, session)
	}
	time.Sleep(1500 * time.Millisecond)
	quick := 0
	for _, session := range sessions {
		began := time.Now()
		if expectLife(t, session, false, frontend.Alive); time.Since(began) < 800*time.Millisecond {
			quick++
		}
	}
	if quick < len(sessions)/2 {
		t.Errorf("%d of %d probes took under a second", quick, len(sessions))
	}
}
