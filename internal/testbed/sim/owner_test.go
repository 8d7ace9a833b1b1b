package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/simnet"
)

func (s *story) ownership() (o placement.Ownership) {
	s.View(func(state *placement.State) { o = state.Ownership(state.VolumeNamed("v").ID) })
	return o
}

// identityOf returns the identity that connect gives a workstation.
func identityOf(workstation string) string {
	return "/" + nbdclient.HostTag(simnet.Addr(workstation).String())
}

// expectOwner takes a workstation that connects plainly or through attach, or "" for nobody.
func (s *story) expectOwner(workstation string) {
	s.Helper()
	owner := s.ownership().Owner
	if (owner == nil) != (workstation == "") || owner != nil && owner.Identity != workstation && owner.Identity != identityOf(workstation) {
		s.Fatalf("the owner is %+v, want %q", owner, workstation)
	}
}

func (s *story) expectReadOnly(c *nbdclient.Client) {
	s.Helper()
	if !c.Info().ReadOnly {
		s.Fatal("a second client was offered a writable export")
	}
	s.expectRefused(c)
}

func (s *story) expectRefused(c *nbdclient.Client) {
	s.Helper()
	s.expectError("a write", c.Write(blockOf('x'), 0), nbd.EPERM)
}

func (s *story) volume() admin.Volume {
	s.Helper()
	v, err := s.Admin().Volume(s.Context(), "v")
	s.must(err)
	return v
}

func (s *story) release(noBar bool) {
	s.Helper()
	_, err := s.Admin().ReleaseVolume(s.Context(), s.volume(), admin.Releasing{NoBar: noBar})
	s.must(err)
	time.Sleep(time.Second)
}

func (s *story) within(limit time.Duration, what string, do func()) {
	s.Helper()
	began := time.Now()
	if do(); time.Since(began) > limit {
		s.Errorf("%s took %v", what, time.Since(began))
	}
}

// However often others look, from wherever, an idle owner keeps the volume.
func TestASecondMountIsReadOnly(t *testing.T) {
	eitherWay(t, admin.NewVolume{}, func(s *story, dial load.Dialer) {
		owner := s.open(dial)
		s.write(owner, '1')
		rival := s.Dial("w1+b", "g2") // of the same identity
		if s.ownership().Owner.Attach {
			var detach func()
			rival, detach = s.socket("w1+b")
			defer detach()
		}
		for range 10 {
			for _, second := range []*nbdclient.Client{s.connect("w2", "g2"), s.open(rival)} {
				s.expectReadOnly(second)
				s.expect(second, '1')
				second.Disconnect(s.Context())
			}
		}
		s.write(owner, '2')
		s.expectOwner("w1")
	})
}

func TestOnlyTheFirstToWriteMay(t *testing.T) {
	eitherWay(t, admin.NewVolume{}, func(s *story, dial load.Dialer) {
		looker, late, first := s.open(dial), s.connect("w3", "g3"), s.connect("w2", "g2")
		s.expect(looker, 0)
		s.expectOwner("")
		s.write(first, '1')
		s.expectRefused(late)
		first.Disconnect(s.Context())
		s.expectOwner("")
		s.expectRefused(looker) // what it read is out of date
		looker.Disconnect(s.Context())
		s.expectReadOnly(s.open(dial)) // it may have disconnected only to try again
		s.takeTurn('2')
	})
}

func TestOnlyAGoodbyeFreesAVolume(t *testing.T) {
	eitherWay(t, admin.NewVolume{}, func(s *story, dial load.Dialer) {
		c := s.open(dial)
		s.write(c, '1')
		c.Close()
		time.Sleep(time.Minute)
		s.expectReadOnly(s.connect("w2", "g2"))
		s.within(time.Second, "the owner's return", func() { c = s.open(dial) })
		startWrite(s, c, '2')
		c.Disconnect(s.Context())
		s.expectOwner("")
		next := s.connect("w2", "g2")
		s.expect(next, '2')
		s.write(next, '3')
	})
}

// QEMU and nbd-client do not wait for the server after their goodbye.
func TestAHandshakeWaitsForAGoodbyeOnItsWay(t *testing.T) {
	eitherWay(t, admin.NewVolume{}, func(s *story, dial load.Dialer) {
		c := s.open(dial)
		s.write(c, '1')
		for _, name := range s.Fleet().Servers {
			s.Disk(name).SetLatency(400 * time.Millisecond)
		}
		startWrite(s, c, '2')
		go c.Disconnect(s.Context())
		next := s.connect("w2", "g2")
		s.expect(next, '2')
		s.write(next, '3')
	})
}

func TestTheOwnerReturnsThroughAnyGateway(t *testing.T) {
	for name, c := range map[string]struct {
		lose  func(*story, *nbdclient.Client)
		limit time.Duration
	}{
		"closed":           {func(_ *story, c *nbdclient.Client) { c.Close() }, 100 * time.Millisecond},
		"host silent":      {func(s *story, _ *nbdclient.Client) { s.Net.Host("w1").Crash() }, 2200 * time.Millisecond},
		"gateway killed":   {func(s *story, _ *nbdclient.Client) { s.must(s.kill("g1")) }, 100 * time.Millisecond},
		"gateway cut off":  {func(s *story, _ *nbdclient.Client) { s.isolate(true, "g1") }, 200 * time.Millisecond},
		"gateway paused":   {func(s *story, _ *nbdclient.Client) { s.must(s.Pause("g1", true)) }, 200 * time.Millisecond},
		"gateway upgraded": {func(s *story, _ *nbdclient.Client) { s.restart("g1") }, 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				old := s.connect("w1", "g1")
				s.write(old, '1')
				c.lose(s, old)
				s.within(c.limit, "the return", func() { s.write(s.connect("w1+b", "g2"), '2') })
				s.expectReadOnly(s.connect("w2", "g3"))
			})
		})
	}
}

func TestDoubtNeverGivesAReadOnlyExport(t *testing.T) {
	eitherWay(t, admin.NewVolume{}, func(s *story, dial load.Dialer) {
		c := s.open(dial)
		s.write(c, '1')
		c.Close()
		time.Sleep(time.Second)
		s.eachManager(s.kill)
		conn, err := dial(s.Context())
		s.must(err)
		s.within(16*time.Second, "the refusal", func() { _, err = nbdclient.Connect(s.Context(), conn, "v", nbdclient.Options{}) })
		if err == nil {
			s.Fatal("an export was opened with no leader")
		}
		s.eachManager(s.Start)
		s.write(s.open(dial), '2')
	})
}

func TestAFirstWriteWaitsForALeader(t *testing.T) {
	eitherWay(t, admin.NewVolume{}, func(s *story, dial load.Dialer) {
		c := s.open(dial)
		s.eachManager(s.kill)
		s.within(deadline+time.Second, "the failure", func() { s.expectError("a write", c.Write(blockOf('1'), 0), nbd.EIO) })
		time.AfterFunc(5*time.Second, func() { s.eachManager(s.Start) })
		s.write(c, '2')
		s.expect(c, '2')
	})
}

func TestAReleasedOwnerDoesNotTakeTheVolumeBack(t *testing.T) {
	eitherWay(t, admin.NewVolume{}, func(s *story, dial load.Dialer) {
		old := s.open(dial)
		s.write(old, '1')
		identity := s.ownership().Owner.Identity
		s.release(false)
		s.expectRefused(old)
		next := s.connect("w2", "g2")
		s.write(next, '2')
		next.Disconnect(s.Context())
		s.expectReadOnly(s.open(dial))
		old.Disconnect(s.Context())
		s.expectReadOnly(s.open(dial))
		_, err := s.Admin().Readmit(s.Context(), "v", identity)
		s.must(err)
		if identity == "w1" { // an attach remembers the process that was refused
			s.expectReadOnly(s.open(dial))
			dial = s.Dial("w1+b", "w1")
		}
		s.write(s.open(dial), '3')
	})
}

// The fence is one record. A unit that was out of reach at the takeover refuses the old writer too.
func TestATakeoverFencesEveryUnitAndWritesToNone(t *testing.T) {
	const units = 64
	tell(t, admin.NewVolume{Size: units << 20, UnitSize: 1 << 20}, func(s *story) {
		old := s.connect("w1", "g1")
		s.write(old, '1')
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.must(err)
		far := slices.IndexFunc(placed, func(u admin.Unit) bool { return !slices.Contains(u.Copies, s.a) && !slices.Contains(u.Copies, s.b) })
		var cut [][2]string
		for _, server := range placed[far].Copies {
			cut = append(cut, [2]string{"g2", server})
		}
		s.must(s.Cut(append(cut, [2]string{"g1", "w1"}), true))
		next := s.connect("w1+b", "g2")
		before := s.Net.Sent("g2", s.a)
		s.write(next, '2')
		const probe = 9<<10 + 18 // the link's routine pings and pongs are padded to this, and may fall within the write
		if sent := s.Net.Sent("g2", s.a) - before; sent%probe < 4096 || sent%probe > 4096+500 {
			s.Errorf("a first write of 4,096 bytes sent %d to one server", sent)
		}
		s.Net.Heal("g1", "w1")
		s.expectError("the old writer's write", old.Write(blockOf('x'), int64(far)<<20), nbd.EPERM)
	})
}

func TestASharedWriterOutlastsAnyNumberOfOthers(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		first := s.connect("w1", "g1")
		s.write(first, '1')
		for i := range 4200 {
			c := s.connect("w2", "g2")
			if s.write(c, '2'); i%2 == 0 {
				c.Disconnect(s.Context())
			}
			c.Close()
		}
		s.write(first, '3')
		time.Sleep(time.Second)
		if listed := len(s.ownership().Writers); listed != 1 {
			s.Errorf("the log lists %d writers", listed)
		}
	})
}
