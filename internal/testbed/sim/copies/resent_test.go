package copies

import (
	"context"
	"testing"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// keepResetting breaks all of a node's connections over and over, as heavy loss has its links do.
func keepResetting(ctx context.Context, s *sim.Story, node string, every time.Duration) {
	for wait.Sleep(ctx, every) {
		for _, other := range s.Besides("", node) {
			s.Net.Reset(node, other)
		}
	}
}

func TestAnOnlyCopyIsServedThoughNoRouteLastsAsLongAsAQuorumTakes(t *testing.T) {
	tellOfAnOnlyCopy(t, func(s *sim.Story, c, _ *nbdclient.Client) {
		delayGrants(s, 1500*time.Millisecond)
		ctx, stop := context.WithCancel(s.Context())
		defer stop()
		go keepResetting(ctx, s, "g1", 700*time.Millisecond)
		s.Expect(c, '1')
		s.Write(c, '2')
		s.Expect(c, '2')
	})
}

// The reads ask for the same block, and come while the copy remembers the first.
func TestASlowQuorumsWordOnOneReadServesNoOther(t *testing.T) {
	tellOfAnOnlyCopy(t, func(s *sim.Story, c, _ *nbdclient.Client) {
		delayGrants(s, time.Second)
		s.Expect(c, '1')
		s.Expect(c, '1')
		s.Isolate(true, s.A, "g1")
		s.ExpectUnavailable(c)
	})
}
