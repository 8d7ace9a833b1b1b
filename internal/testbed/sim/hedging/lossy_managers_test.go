package hedging

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
)

// outwaited is how long writes wait for managers that cannot be told. See docs/guarantees.md.
const outwaited = 200 * time.Millisecond

func impairManagers(s *sim.Story, damage simnet.Damage) {
	for _, manager := range s.Named("m") {
		for _, other := range slices.Concat(s.Named("s"), s.Named("g")) {
			s.Net.Impair(manager, other, damage)
		}
	}
}

// The managers accept connections, as paused ones do. But a receipt that is sent to them may still be on its way as the power fails.
func TestAWriteBesideLossyManagersOutlastsOldDisks(t *testing.T) {
	t.Parallel()
	for _, busyFor := range []time.Duration{0, 20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(fmt.Sprint(busyFor), func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c, others := s.Connect("w1", "g1"), slices.Concat(s.Named("s"), s.Named("g"))
				s.Write(c, '1')
				time.Sleep(3 * time.Second)
				impairManagers(s, simnet.Damage{Loss: 0.5})
				began := time.Now()
				for ; time.Since(began) < busyFor; time.Sleep(5 * time.Millisecond) {
					s.Write(c, '1')
				}
				revert := s.CopyDisks(s.A, s.B)
				s.Write(c, '2')
				took := time.Since(began)
				for _, name := range others {
					s.Must(s.Stop(name, true))
				}
				impairManagers(s, simnet.Damage{})
				revert()
				for _, name := range others {
					s.Must(s.Start(name))
				}
				time.Sleep(10 * time.Second)
				if s.ByteAt(s.Connect("w2", "g2"), 0) == '1' && took < outwaited {
					s.Errorf("two old disks serve old data, though the loss had lasted only %v", took)
				}
			})
		})
	}
}

// No byte arrives, though connections are accepted.
func TestAWriteOutwaitsManagersThatAcknowledgeNothing(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		impairManagers(s, simnet.Damage{MaxPacket: 1})
		expectAWriteToOutwait(s, c)
	})
}

// Their kernels acknowledge a receipt, but they may lack the state with which to take it.
func TestAWriteOutwaitsManagersThatArePausedAsTheyStart(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.EachManager(s.Kill)
		s.CutBetween(true, s.Named("m"), s.Named("m"))
		for _, manager := range s.Named("m") {
			s.Must(s.Wipe(manager))
		}
		s.EachManager(s.Start)
		time.Sleep(3 * time.Second)
		s.EachManager(func(name string) error { return s.Pause(name, true) })
		defer s.EachManager(func(name string) error { return s.Pause(name, false) })
		expectAWriteToOutwait(s, c)
	})
}

func expectAWriteToOutwait(s *sim.Story, c *nbdclient.Client) {
	began := time.Now()
	s.Write(c, '2')
	if took := time.Since(began); took < outwaited {
		s.Errorf("the write was acknowledged after %v", took)
	}
}
