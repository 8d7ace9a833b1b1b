package copies

import (
	"context"
	"testing"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// The voters answer only the questions that wait as the first outage ends.
func TestAQuorumsLastOutageDoesNotPassForASlowAnswer(t *testing.T) {
	tellOfAnOnlyCopy(t, func(s *sim.Story, c, _ *nbdclient.Client) {
		returnsAt := time.Now().Add(40 * time.Second)
		for _, name := range append(s.Named("m"), s.Named("g")...) {
			link.Answer(s.LinksOf(name), wire.KindLatest, func(ctx context.Context, _ cluster.Identity, _ wire.Latest) (wire.Granted, wire.Code) {
				if !time.Now().Before(returnsAt) {
					return wire.Granted{}, wire.Busy
				}
				wait.Sleep(ctx, time.Until(returnsAt))
				return wire.Granted{}, wire.OK
			})
		}
		s.ExpectUnavailable(c)
		time.Sleep(time.Until(returnsAt) + 7*time.Second)
		s.Within(sim.Deadline+10*time.Second, "the error", func() { s.ExpectUnavailable(c) })
	})
}
