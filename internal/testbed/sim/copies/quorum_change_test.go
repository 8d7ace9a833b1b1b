package copies

import (
	"context"
	"testing"
	"time"

	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestAnOnlyCopyServesWhileAChangeOfManagersIsUncommitted(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string][]string{"most gateways": {"g3"}, "only the managers": {"g2", "g3"}} {
		t.Run(name, func(t *testing.T) {
			tellOfAnOnlyCopy(t, func(s *sim.Story, c, _ *nbdclient.Client) {
				for _, gateway := range lost {
					s.Must(s.Kill(gateway))
				}
				s.HangLog(true)
				defer s.HangLog(false)
				ctx, cancel := context.WithTimeout(s.Context(), time.Second)
				defer cancel()
				_, _ = s.Admin().AddManager(ctx, "m3", s.Address("m3").Addr) // its entry is never applied
				time.Sleep(10 * time.Second)
				s.Write(c, '2')
				s.Expect(c, '2')
			})
		})
	}
}
