package owners

import (
	"io"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
)

// everyWay tells a story through a gateway, an attach's socket and an attach's port.
// restart kills whichever of them the client is connected to, and starts it again.
func everyWay(t *testing.T, script func(s *sim.Story, dial load.Dialer, restart func())) {
	t.Parallel()
	t.Run("gateway", func(t *testing.T) {
		sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
			script(s, s.Dial("w1", "g1"), func() {
				s.Must(s.Kill("g1"))
				s.Must(s.Start("g1"))
				time.Sleep(5 * time.Second)
			})
		})
	})
	for name, client := range map[string]string{"socket": "w1", "port": "w9"} { // attach cannot tell the processes of w9 apart
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				_, detach := s.Socket("w1")
				defer func() { detach() }()
				script(s, s.Dial(client, "w1"), func() {
					s.Net.Host("w1").Kill()
					detach()
					_, detach = s.Socket("w1")
				})
			})
		})
	}
}

func TestAClientThatOnlyReadReturnsUnlessAnotherWrote(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, restart func()) {
		s.Expect(s.Open(dial), 0)
		restart()
		c := s.Open(dial)
		s.Write(c, '1')
		c.Disconnect(s.Context())

		s.Expect(s.Open(dial), '1')
		s.TakeTurn('2')
		restart()
		expectReadOnly(s, s.Open(dial))
	})
}

func TestAClientThatClosedWithoutAGoodbyeIsOutdatedUntilReadmitted(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Connect("w1", "g1").Close()
		s.TakeTurn('1')
		expectReadOnly(s, s.Connect("w1", "g3"))
		outdated := s.Volume().Outdated
		if len(outdated) != 1 {
			s.Fatalf("the outdated are %q", outdated)
		}
		_, err := s.Admin().Readmit(s.Context(), "v", outdated[0])
		s.Must(err)
		s.Write(s.Connect("w1", "g3"), '2')
	})
}

func TestAGuestDoesNotWriteIntoANewVolumeOfItsName(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, restart func()) {
		s.Write(s.Open(dial), '1')
		restart()
		s.Release(false)
		_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{Force: true})
		s.Must(err)
		_, err = s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: 4 << 20})
		s.Must(err)
		time.Sleep(time.Second)
		s.TakeTurn('2')
		expectReadOnly(s, s.Open(dial))
	})
}

func TestAProgramThatReadAfterALostOwnerIsRemembered(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		first := s.Open(dial)
		s.Write(first, '1')
		first.Close()
		s.Exited.Store(true)
		reader := s.Connect("w1+b", "w1")
		s.Exited.Store(false)
		s.Expect(reader, '1')
		reader.Close()
		third := s.Connect("w1+c", "w1")
		s.Write(third, '2')
		third.Disconnect(s.Context())
		expectReadOnly(s, s.Connect("w1+b", "w1"))
	})
}

func TestTagsTellTwoGuestsOfOneHostApart(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, restart func()) {
		first := s.Tagged(dial, "first")
		s.Write(first, '1')
		if first.Info().MultiConn {
			return // on a Unix socket both are one process
		}
		expectReadOnly(s, s.Tagged(dial, "first"))
		restart()
		expectReadOnly(s, s.Tagged(dial, "second"))
		expectReadOnly(s, s.Open(dial))
		s.Write(s.Tagged(dial, "first"), '2')
	})
}

func TestATagOutlastsAnAddress(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Tagged(s.Dial("w1", "g1"), "guest")
		s.Write(c, '1')
		c.Close()
		s.Write(s.Tagged(s.Dial("w2", "g2"), "guest"), '2')
		s.Release(false)
		if barred := s.Volume().Barred; !slices.Equal(barred, []string{"/guest"}) {
			s.Fatalf("the barred are %q", barred)
		}
		expectReadOnly(s, s.Tagged(s.Dial("w3", "g3"), "guest"))
		for _, export := range []string{"v/", "v/a/b", "v/ a"} {
			if _, err := s.OpenExport(s.Dial("w3", "g3"), export); err == nil {
				s.Errorf("%q names an export", export)
			}
		}
	})
}

func TestABackupDoesNotTakeTheDiskOfAGuestThatIsAway(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, restart func()) {
		first := s.Open(dial)
		s.Write(first, '1')
		restart()
		look := dial
		if first.Info().MultiConn {
			look = s.Dial("w1+b", "w1")
		}
		backup, other := s.Open(look), s.Open(look)
		s.Expect(backup, '1')
		guest := s.Open(dial)
		other.Disconnect(s.Context())
		s.Write(guest, '2')
		s.ExpectRefused(backup)
	})
}

func TestAConnectionThatWasFencedForNothingCarriesOn(t *testing.T) {
	t.Parallel()
	for _, writes := range []bool{true, false} {
		t.Run(map[bool]string{true: "with a write", false: "with a goodbye"}[writes], func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				owner := s.Connect("w1", "g1")
				s.Write(owner, '1')
				s.Isolate(true, "g1")
				looker := s.Connect("w1+b", "g2")
				s.Expect(looker, '1')
				if len(s.Ownership().Writers) != 0 {
					s.Fatal("the owner was not fenced, so this test shows nothing")
				}
				s.Isolate(false, "g1")
				if writes {
					s.Write(owner, '2')
					s.ExpectRefused(looker)
				}
				time.Sleep(5 * time.Second)
				owner.Disconnect(s.Context())
				s.TakeTurn('3')
			})
		})
	}
}

func TestAGoodbyeOutlastsItsAttach(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		s.Write(c, '1')
		s.EachManager(s.Kill)
		c.Disconnect(s.Context())
		detach()
		time.Sleep(time.Minute)
		s.EachManager(s.Start)
		time.Sleep(15 * time.Second)
		expectOwner(s, "")
	})
}

func TestAnOwnerThatFallsSilentIsShownAsNotConnected(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		expect := func(connected bool, since time.Time) {
			s.Helper()
			time.Sleep(time.Minute)
			v := s.Volume()
			if v.Owner.Connected != connected || v.OwnerSince == nil || v.OwnerSince.Sub(since).Abs() > 5*time.Second {
				s.Fatalf("the owner is %+v since %v, want %v since %v", v.Owner, v.OwnerSince, connected, since)
			}
		}
		began := time.Now()
		c := s.Open(dial)
		s.Write(c, '1')
		expect(true, began)
		s.Isolate(true, "w1")
		expect(false, time.Now())
		s.Isolate(false, "w1")
		expect(true, began)
		c.Close()
		expect(false, time.Now())
	})
}

// A client that asks about an export and then chooses it must be told the same. One that only asks changes nothing.
func TestAQuestionAboutAnExportIsAnsweredLikeItsChoice(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		readOnly := func() bool {
			s.Helper()
			conn, err := dial(s.Context())
			s.Must(err)
			defer func() { _ = conn.Close() }()
			_, err = io.CopyN(io.Discard, conn, 18)
			s.Must(err)
			option := proto.Order.AppendUint64(proto.Order.AppendUint32(nil, proto.FixedNewstyle), proto.MagicOption)
			option = proto.Order.AppendUint32(option, uint32(proto.OptInfo))
			_, err = conn.Write(proto.AppendString(option, string(append(proto.AppendString(nil, "v"), 0, 0))))
			s.Must(err)
			reply := make([]byte, 20+12)
			_, err = io.ReadFull(conn, reply)
			s.Must(err)
			return proto.Order.Uint16(reply[30:])&proto.ReadOnly != 0
		}
		if readOnly() {
			s.Fatal("a free volume is said to be read-only")
		}
		time.Sleep(time.Second)
		owner := s.Connect("w2", "g2")
		s.Write(owner, '1')
		if !readOnly() {
			s.Fatal("another's volume is said to be writable")
		}
		owner.Disconnect(s.Context())
		s.Write(s.Open(dial), '2')
	})
}

func TestAnAttachWhoseOwnerHasNotReturnedIsNotShownAsConnected(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, restart func()) {
		s.Write(s.Open(dial), '1')
		restart()
		for _, connected := range []bool{false, true} {
			time.Sleep(10 * time.Second)
			if owner := s.Volume().Owner; owner.Connected != connected {
				s.Fatalf("the owner is %+v", owner)
			}
			s.Open(dial)
		}
	})
}
