package overload

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
	"causeway/internal/transport/quota"
)

// Each report could be true by itself, but no sender that keeps to its own bucket could make them all at once.
func TestAnAttachThatForgesItsUseStopsNobodyForLong(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		_, err := s.Admin().SetLimit(s.Context(), "v", admin.Limit{Rate: sim.MiB})
		s.Must(err)
		c := s.Connect("w1", "g1")
		s.Write(c, '1')

		_, detach := s.Socket("w2")
		defer detach()
		forged := quota.Report{
			Key: quota.Key{Volume: s.Record().ID.Volume(), Limit: cluster.Limit{Rate: sim.MiB}},
			Use: quota.Use{Bytes: 32 * sim.MiB, Requests: 1},
		}
		var debt time.Duration
		for range 120 {
			debt, _ = link.Ask[quota.Report, time.Duration](s.Context(), s.LinksOf("w2").Peer("g1", link.Main), wire.KindAttachSpent, forged)
		}

		s.Must(c.Read(make([]byte, sim.MiB), 0)) // its gateway learns of the debt by reporting this
		time.Sleep(2 * time.Second)
		began := time.Now()
		for range 10 {
			s.Must(c.Read(make([]byte, sim.MiB), 0))
		}
		if took := time.Since(began); took < 8*time.Second || took > 45*time.Second {
			s.Errorf("beside a debt of %v, a colleague takes %v for 10 s of the limit", debt, took)
		}

		_, err = s.Admin().SetLimit(s.Context(), "v", admin.Limit{Rate: 2 * sim.MiB})
		s.Must(err)
		began = time.Now()
		s.Must(c.Read(make([]byte, 4096), 0))
		if took := time.Since(began); took > sim.Prompt {
			s.Errorf("once the limit is changed, a read takes %v", took)
		}
		for range 20 {
			s.Must(c.Read(make([]byte, sim.MiB), 0))
		}
		if took := time.Since(began); took > 13*time.Second {
			s.Errorf("the debt outlasts its limit: a colleague takes %v for 10 s of the new one", took)
		}
		s.Expect(c, '1')
	})
}
