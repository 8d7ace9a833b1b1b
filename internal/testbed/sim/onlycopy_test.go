package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// onlyCopy runs a script once for each gateway, with a client of that gateway and a unit that has only the copy on a.
// The log has heard of the write of '1'. So the client's gateway is one of the server's keepers in some runs, and not in others.
func onlyCopy(t *testing.T, script func(s *story, c *nbdclient.Client, gateway, other string)) {
	for gateway, other := range map[string]string{"g1": "g2", "g2": "g3", "g3": "g1"} {
		t.Run(gateway, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: true}, func(s *story) {
				c := s.connect("w1", gateway)
				s.write(c, '0')
				s.currentCopies(c, true)
				time.Sleep(3 * time.Second)
				script(s, c, gateway, other)
			})
		})
	}
}

// The writer's gateway cannot tell the restarted copy of its last write, and the log has not heard.
func TestAnOnlyCopyThatIsPutBackNeedsNoWordFromTheWritersGateway(t *testing.T) {
	for name, silence := range map[string]func(s *story, gateway string){
		"restarted": func(s *story, gateway string) { s.must(s.kill(gateway)); s.must(s.Start(gateway)) },
		"dead":      func(s *story, gateway string) { s.must(s.kill(gateway)) },
		"paused":    func(s *story, gateway string) { s.must(s.Pause(gateway, true)) },
	} {
		for leader, around := range map[string]func(*story, func()){
			"leader":    func(_ *story, do func()) { do() },
			"no leader": (*story).withoutManagers,
		} {
			t.Run(name+", "+leader, func(t *testing.T) {
				onlyCopy(t, func(s *story, c *nbdclient.Client, gateway, other string) {
					putBack := s.snapshot(s.a)
					var rightDisk func()
					around(s, func() {
						s.write(c, '2')
						s.must(s.kill(s.a))
						rightDisk = s.snapshot(s.a)
						silence(s, gateway)
						putBack()
					})
					time.Sleep(10 * time.Second)
					reader := s.connect("w2", other)
					s.expectUnavailable(reader)
					s.restart(gateway) // the copy waits for its answer, which now tells nothing
					s.expectUnavailable(reader)
					rightDisk()
					s.expect(reader, '2')
				})
			})
		}
	}
}

// With no leader to say so, the server finds for itself that a keeper has stopped, though its units are idle by then.
func TestAKeeperThatStopsIsReplaced(t *testing.T) {
	onlyCopy(t, func(s *story, c *nbdclient.Client, gateway, other string) {
		putBack := s.snapshot(s.a)
		s.withoutManagers(func() {
			s.write(c, '2')
			for _, name := range s.named("g") {
				if name != other {
					s.must(s.kill(name))
				}
			}
			time.Sleep(2 * time.Second)
			putBack()
			for _, name := range s.named("g") {
				s.must(s.Start(name))
			}
		})
		time.Sleep(10 * time.Second)
		s.expectUnavailable(s.connect("w2", other))
	})
}

// When a rack dies, hundreds of servers make their first writes alone at once.
func TestKeepersAreDialledAheadOfNeed(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '0')
		time.Sleep(7 * time.Second)
		s.mu.Lock()
		links := s.nodes[s.a].running.links
		s.mu.Unlock()
		before := links.Stats().Handshakes
		s.currentCopies(c, true)
		time.Sleep(100 * time.Millisecond)
		if n := links.Stats().Handshakes - before; n > 0 {
			s.Errorf("the survivor made %d handshakes", n)
		}
	})
}

// The keepers hold nothing that a power cut can take from the disk, however many writes are in flight.
func TestAnOnlyCopyServesAgainAfterAPowerCut(t *testing.T) {
	onlyCopy(t, func(s *story, c *nbdclient.Client, gateway, other string) {
		for round := range 8 {
			for range 20 {
				s.must(c.Start(&nbdclient.Request{Command: load.Write, Offset: 4096, Data: blockOf('x'), Done: func(error) {}}))
			}
			s.write(c, 'a'+byte(round))
			s.must(c.Start(&nbdclient.Request{Command: load.Write, Offset: 4096, Data: blockOf('y'), Done: func(error) {}}))
			time.Sleep(time.Duration(round) * 300 * time.Microsecond)
			s.restart(s.a, gateway)
			s.expect(s.connect("w2", other), 'a'+byte(round))
			c = s.connect("w1", gateway)
		}
	})
}
