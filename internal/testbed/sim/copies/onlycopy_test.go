package copies

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// onlyCopy runs a script once for each gateway, with a client of that gateway and a unit that has only the copy on a.
// The log has heard of the write of '1'. So the client's gateway is one of the server's receipt holders in some runs, and not in others.
func onlyCopy(t *testing.T, script func(s *sim.Story, c *nbdclient.Client, gateway, other string)) {
	for gateway, other := range map[string]string{"g1": "g2", "g2": "g3", "g3": "g1"} {
		t.Run(gateway, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				c := s.Connect("w1", gateway)
				s.Write(c, '0')
				s.CurrentCopies(c, true)
				time.Sleep(3 * time.Second)
				script(s, c, gateway, other)
			})
		})
	}
}

// The writer's gateway cannot tell the restarted copy of its last write, and the log has not heard.
func TestAnOnlyCopyThatIsPutBackNeedsNoWordFromTheWritersGateway(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]func(s *sim.Story, gateway string){
		"restarted": func(s *sim.Story, gateway string) { s.Must(s.Kill(gateway)); s.Must(s.Start(gateway)) },
		"dead":      func(s *sim.Story, gateway string) { s.Must(s.Kill(gateway)) },
		"paused":    func(s *sim.Story, gateway string) { s.Must(s.Pause(gateway, true)) },
	} {
		for leader, around := range map[string]func(*sim.Story, func()){
			"leader":    func(_ *sim.Story, do func()) { do() },
			"no leader": (*sim.Story).WithoutManagers,
		} {
			t.Run(name+", "+leader, func(t *testing.T) {
				onlyCopy(t, func(s *sim.Story, c *nbdclient.Client, gateway, other string) {
					revert := s.Snapshot(s.A)
					var rightDisk func()
					around(s, func() {
						s.Write(c, '2')
						s.Must(s.Kill(s.A))
						rightDisk = s.Snapshot(s.A)
						silence(s, gateway)
						revert()
					})
					time.Sleep(10 * time.Second)
					reader := s.Connect("w2", other)
					s.ExpectUnavailable(reader)
					s.Restart(gateway) // the copy waits for its answer, which now tells nothing
					s.ExpectUnavailable(reader)
					rightDisk()
					s.Expect(reader, '2')
				})
			})
		}
	}
}

// With no leader to say so, the server finds for itself that a receipt holder has stopped, though its units are idle by then.
func TestAKeeperThatStopsIsReplaced(t *testing.T) {
	t.Parallel()
	onlyCopy(t, func(s *sim.Story, c *nbdclient.Client, gateway, other string) {
		revert := s.Snapshot(s.A)
		s.WithoutManagers(func() {
			s.Write(c, '2')
			for _, name := range s.Named("g") {
				if name != other {
					s.Must(s.Kill(name))
				}
			}
			time.Sleep(2 * time.Second)
			revert()
			for _, name := range s.Named("g") {
				s.Must(s.Start(name))
			}
		})
		time.Sleep(10 * time.Second)
		s.ExpectUnavailable(s.Connect("w2", other))
	})
}

// When a rack dies, hundreds of servers make their first writes alone at once.
func TestKeepersAreDialledAheadOfNeed(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '0')
		time.Sleep(7 * time.Second)
		links := s.Process(s.A).Links
		before := links.Stats().Handshakes
		s.CurrentCopies(c, true)
		time.Sleep(100 * time.Millisecond)
		if n := links.Stats().Handshakes - before; n > 0 {
			s.Errorf("the survivor made %d handshakes", n)
		}
	})
}

// The receipt holders hold nothing that a power cut can take from the disk, however many writes are in flight.
func TestAnOnlyCopyServesAgainAfterAPowerCut(t *testing.T) {
	t.Parallel()
	onlyCopy(t, func(s *sim.Story, c *nbdclient.Client, gateway, other string) {
		for round := range 8 {
			for range 20 {
				s.Must(c.Start(&nbdclient.Request{Command: load.Write, Offset: 4096, Data: sim.BlockOf('x'), Done: func(error) {}}))
			}
			s.Write(c, 'a'+byte(round))
			s.Must(c.Start(&nbdclient.Request{Command: load.Write, Offset: 4096, Data: sim.BlockOf('y'), Done: func(error) {}}))
			time.Sleep(time.Duration(round) * 300 * time.Microsecond)
			s.Restart(s.A, gateway)
			s.Expect(s.Connect("w2", other), 'a'+byte(round))
			c = s.Connect("w1", gateway)
		}
	})
}
