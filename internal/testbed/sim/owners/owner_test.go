package owners

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// identityOf returns the identity that connect gives a workstation.
func identityOf(workstation string) string {
	return "/" + nbdclient.HostTag(simnet.Addr(workstation).String())
}

// expectOwner takes a workstation that connects plainly or through attach, or "" for nobody.
func expectOwner(s *sim.Story, workstation string) {
	s.Helper()
	owner := s.Ownership().Owner
	if (owner == nil) != (workstation == "") || owner != nil && owner.Identity != workstation && owner.Identity != identityOf(workstation) {
		s.Fatalf("the owner is %+v, want %q", owner, workstation)
	}
}

func expectReadOnly(s *sim.Story, c *nbdclient.Client) {
	s.Helper()
	if !c.Info().ReadOnly {
		s.Fatal("a second client was offered a writable export")
	}
	s.ExpectRefused(c)
}

// However often others look, from wherever, an idle owner keeps the volume.
func TestASecondMountIsReadOnly(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		owner := s.Open(dial)
		s.Write(owner, '1')
		rival := s.Dial("w1+b", "g2") // of the same identity
		if s.Ownership().Owner.Attach {
			var detach func()
			rival, detach = s.Socket("w1+b")
			defer detach()
		}
		for range 10 {
			for _, second := range []*nbdclient.Client{s.Connect("w2", "g2"), s.Open(rival)} {
				expectReadOnly(s, second)
				s.Expect(second, '1')
				second.Disconnect(s.Context())
			}
		}
		s.Write(owner, '2')
		expectOwner(s, "w1")
	})
}

func TestOnlyTheFirstToWriteMay(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		looker, late, first := s.Open(dial), s.Connect("w3", "g3"), s.Connect("w2", "g2")
		s.Expect(looker, 0)
		expectOwner(s, "")
		s.Write(first, '1')
		s.ExpectRefused(late)
		first.Disconnect(s.Context())
		expectOwner(s, "")
		s.ExpectRefused(looker) // what it read is out of date
		looker.Disconnect(s.Context())
		expectReadOnly(s, s.Open(dial)) // it may have disconnected only to try again
		s.TakeTurn('2')
	})
}

func TestOnlyAGoodbyeFreesAVolume(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Write(c, '1')
		c.Close()
		time.Sleep(time.Minute)
		expectReadOnly(s, s.Connect("w2", "g2"))
		s.Within(time.Second, "the owner's return", func() { c = s.Open(dial) })
		sim.StartWrite(s, c, '2')
		c.Disconnect(s.Context())
		expectOwner(s, "")
		next := s.Connect("w2", "g2")
		s.Expect(next, '2')
		s.Write(next, '3')
	})
}

// QEMU and nbd-client do not wait for the server after their clean disconnect.
func TestAHandshakeWaitsForAGoodbyeOnItsWay(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Write(c, '1')
		for _, name := range s.Fleet().Servers {
			s.Disk(name).SetLatency(400 * time.Millisecond)
		}
		sim.StartWrite(s, c, '2')
		go c.Disconnect(s.Context())
		next := s.Connect("w2", "g2")
		s.Expect(next, '2')
		s.Write(next, '3')
	})
}

func TestTheOwnerReturnsThroughAnyGateway(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lose  func(*sim.Story, *nbdclient.Client)
		limit time.Duration
	}{
		"closed":           {func(_ *sim.Story, c *nbdclient.Client) { c.Close() }, 100 * time.Millisecond},
		"host silent":      {func(s *sim.Story, _ *nbdclient.Client) { s.Net.Host("w1").Crash() }, 2200 * time.Millisecond},
		"gateway killed":   {func(s *sim.Story, _ *nbdclient.Client) { s.Must(s.Kill("g1")) }, 100 * time.Millisecond},
		"gateway cut off":  {func(s *sim.Story, _ *nbdclient.Client) { s.Isolate(true, "g1") }, 200 * time.Millisecond},
		"gateway paused":   {func(s *sim.Story, _ *nbdclient.Client) { s.Must(s.Pause("g1", true)) }, 200 * time.Millisecond},
		"gateway upgraded": {func(s *sim.Story, _ *nbdclient.Client) { s.Restart("g1") }, 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				old := s.Connect("w1", "g1")
				s.Write(old, '1')
				c.lose(s, old)
				s.Within(c.limit, "the return", func() { s.Write(s.Connect("w1+b", "g2"), '2') })
				expectReadOnly(s, s.Connect("w2", "g3"))
			})
		})
	}
}

func TestDoubtNeverGivesAReadOnlyExport(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Write(c, '1')
		c.Close()
		time.Sleep(time.Second)
		s.EachManager(s.Kill)
		conn, err := dial(s.Context())
		s.Must(err)
		s.Within(16*time.Second, "the refusal", func() { _, err = nbdclient.Connect(s.Context(), conn, "v", nbdclient.Options{}) })
		if err == nil {
			s.Fatal("an export was opened with no leader")
		}
		s.EachManager(s.Start)
		s.Write(s.Open(dial), '2')
	})
}

func TestAFirstWriteWaitsForALeader(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.EachManager(s.Kill)
		s.Within(sim.Deadline+time.Second, "the failure", func() { s.ExpectError("a write", c.Write(sim.BlockOf('1'), 0), nbd.EIO) })
		time.AfterFunc(5*time.Second, func() { s.EachManager(s.Start) })
		s.Write(c, '2')
		s.Expect(c, '2')
	})
}

func TestAReleasedOwnerDoesNotTakeTheVolumeBack(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		old := s.Open(dial)
		s.Write(old, '1')
		identity := s.Ownership().Owner.Identity
		s.Release(false)
		s.ExpectRefused(old)
		next := s.Connect("w2", "g2")
		s.Write(next, '2')
		next.Disconnect(s.Context())
		expectReadOnly(s, s.Open(dial))
		old.Disconnect(s.Context())
		expectReadOnly(s, s.Open(dial))
		_, err := s.Admin().Readmit(s.Context(), "v", identity)
		s.Must(err)
		if identity == "w1" { // an attach remembers the process that was refused
			expectReadOnly(s, s.Open(dial))
			dial = s.Dial("w1+b", "w1")
		}
		s.Write(s.Open(dial), '3')
	})
}

// The fence is one record. A unit that was out of reach at the takeover refuses the old writer too.
func TestATakeoverFencesEveryUnitAndWritesToNone(t *testing.T) {
	const units = 64
	sim.Tell(t, admin.NewVolume{Size: units << 20, UnitSize: 1 << 20}, func(s *sim.Story) {
		old := s.Connect("w1", "g1")
		s.Write(old, '1')
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		far := slices.IndexFunc(placed, func(u admin.Unit) bool { return !slices.Contains(u.Copies, s.A) && !slices.Contains(u.Copies, s.B) })
		var cut [][2]string
		for _, server := range placed[far].Copies {
			cut = append(cut, [2]string{"g2", server})
		}
		s.Must(s.Cut(append(cut, [2]string{"g1", "w1"}), true))
		next := s.Connect("w1+b", "g2")
		unpadded := func() int64 {
			synctest.Wait() // for what is queued to be sent
			return s.Net.Sent("g2", s.A) - s.LinksOf("g2").Peer(s.A, link.Main).PaddingSent()
		}
		before := unpadded()
		s.Write(next, '2')
		const probe = 9<<10 + 18 // the link's other pings and pongs are padded to this, and may fall within the write
		if sent := unpadded() - before; sent%probe < 4096 || sent%probe > 4096+500 {
			s.Errorf("a first write of 4,096 bytes sent %d to one server", sent)
		}
		s.Net.Heal("g1", "w1")
		s.ExpectError("the old writer's write", old.Write(sim.BlockOf('x'), int64(far)<<20), nbd.EPERM)
	})
}

func TestASharedWriterOutlastsAnyNumberOfOthers(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		first := s.Connect("w1", "g1")
		s.Write(first, '1')
		for i := range 4200 {
			c := s.Connect("w2", "g2")
			if s.Write(c, '2'); i%2 == 0 {
				c.Disconnect(s.Context())
			}
			c.Close()
		}
		s.Write(first, '3')
		time.Sleep(time.Second)
		if listed := len(s.Ownership().Writers); listed != 1 {
			s.Errorf("the log lists %d writers", listed)
		}
	})
}
