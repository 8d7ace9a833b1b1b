package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of clients that lose a connection, keep their cache and connect again.

func (s *story) openExport(dial load.Dialer, export string) (*nbdclient.Client, error) {
	s.Helper()
	conn, err := dial(s.Context())
	s.must(err)
	c, err := nbdclient.Connect(s.Context(), conn, export, nbdclient.Options{})
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	s.Cleanup(c.Close)
	return c, nil
}

func (s *story) tagged(dial load.Dialer, tag string) *nbdclient.Client {
	s.Helper()
	c, err := s.openExport(dial, "v/"+tag)
	s.must(err)
	return c
}

// takeTurn has another workstation write and leave.
func (s *story) takeTurn(b byte) {
	s.Helper()
	c := s.connect("w2", "g2")
	s.write(c, b)
	c.Disconnect(s.Context())
}

// everyWay tells a story through a gateway, an attach's socket and an attach's port.
// restart kills whichever of them the client is connected to, and starts it again.
func everyWay(t *testing.T, script func(s *story, dial load.Dialer, restart func())) {
	t.Parallel()
	t.Run("gateway", func(t *testing.T) {
		tell(t, admin.NewVolume{}, func(s *story) {
			script(s, s.Dial("w1", "g1"), func() {
				s.must(s.kill("g1"))
				s.must(s.Start("g1"))
				time.Sleep(5 * time.Second)
			})
		})
	})
	for name, client := range map[string]string{"socket": "w1", "port": "w9"} { // attach cannot tell the processes of w9 apart
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				_, detach := s.socket("w1")
				defer func() { detach() }()
				script(s, s.Dial(client, "w1"), func() {
					s.Net.Host("w1").Kill()
					detach()
					_, detach = s.socket("w1")
				})
			})
		})
	}
}

func TestAClientThatOnlyReadReturnsUnlessAnotherWrote(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, restart func()) {
		s.expect(s.open(dial), 0)
		restart()
		c := s.open(dial)
		s.write(c, '1')
		c.Disconnect(s.Context())

		s.expect(s.open(dial), '1')
		s.takeTurn('2')
		restart()
		s.expectReadOnly(s.open(dial))
	})
}

func TestAClientThatClosedWithoutAGoodbyeIsOutdatedUntilReadmitted(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.connect("w1", "g1").Close()
		s.takeTurn('1')
		s.expectReadOnly(s.connect("w1", "g3"))
		outdated := s.volume().Outdated
		if len(outdated) != 1 {
			s.Fatalf("the outdated are %q", outdated)
		}
		_, err := s.Admin().Readmit(s.Context(), "v", outdated[0])
		s.must(err)
		s.write(s.connect("w1", "g3"), '2')
	})
}

func TestAGuestDoesNotWriteIntoANewVolumeOfItsName(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, restart func()) {
		s.write(s.open(dial), '1')
		restart()
		s.release(false)
		_, err := s.Admin().DeleteVolume(s.Context(), s.volume(), admin.DeleteOptions{Force: true})
		s.must(err)
		_, err = s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: 4 << 20})
		s.must(err)
		time.Sleep(time.Second)
		s.takeTurn('2')
		s.expectReadOnly(s.open(dial))
	})
}

func TestAProgramThatReadAfterALostOwnerIsRemembered(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		first := s.open(dial)
		s.write(first, '1')
		first.Close()
		reader := s.connect("w1+b", "w1")
		s.expect(reader, '1')
		reader.Close()
		third := s.connect("w1+c", "w1")
		s.write(third, '2')
		third.Disconnect(s.Context())
		s.expectReadOnly(s.connect("w1+b", "w1"))
	})
}

func TestTagsTellTwoGuestsOfOneHostApart(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, restart func()) {
		first := s.tagged(dial, "first")
		s.write(first, '1')
		if first.Info().MultiConn {
			return // on a Unix socket both are one process
		}
		s.expectReadOnly(s.tagged(dial, "first"))
		restart()
		s.expectReadOnly(s.tagged(dial, "second"))
		s.expectReadOnly(s.open(dial))
		s.write(s.tagged(dial, "first"), '2')
	})
}

func TestATagOutlastsAnAddress(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.tagged(s.Dial("w1", "g1"), "guest")
		s.write(c, '1')
		c.Close()
		s.write(s.tagged(s.Dial("w2", "g2"), "guest"), '2')
		s.release(false)
		if barred := s.volume().Barred; !slices.Equal(barred, []string{"/guest"}) {
			s.Fatalf("the barred are %q", barred)
		}
		s.expectReadOnly(s.tagged(s.Dial("w3", "g3"), "guest"))
		for _, export := range []string{"v/", "v/a/b", "v/ a"} {
			if _, err := s.openExport(s.Dial("w3", "g3"), export); err == nil {
				s.Errorf("%q names an export", export)
			}
		}
	})
}

func TestABackupDoesNotTakeTheDiskOfAGuestThatIsAway(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, restart func()) {
		first := s.open(dial)
		s.write(first, '1')
		restart()
		look := dial
		if first.Info().MultiConn {
			look = s.Dial("w1+b", "w1")
		}
		backup, other := s.open(look), s.open(look)
		s.expect(backup, '1')
		guest := s.open(dial)
		other.Disconnect(s.Context())
		s.write(guest, '2')
		s.expectRefused(backup)
	})
}

func TestAConnectionThatWasFencedForNothingCarriesOn(t *testing.T) {
	for _, writes := range []bool{true, false} {
		t.Run(map[bool]string{true: "with a write", false: "with a goodbye"}[writes], func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				owner := s.connect("w1", "g1")
				s.write(owner, '1')
				s.isolate(true, "g1")
				looker := s.connect("w1+b", "g2")
				s.expect(looker, '1')
				if len(s.ownership().Writers) != 0 {
					s.Fatal("the owner was not fenced, so this test shows nothing")
				}
				s.isolate(false, "g1")
				if writes {
					s.write(owner, '2')
					s.expectRefused(looker)
				}
				time.Sleep(5 * time.Second)
				owner.Disconnect(s.Context())
				s.takeTurn('3')
			})
		})
	}
}

func TestAGoodbyeOutlastsItsAttach(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		s.write(c, '1')
		s.eachManager(s.kill)
		c.Disconnect(s.Context())
		detach()
		time.Sleep(time.Minute)
		s.eachManager(s.Start)
		time.Sleep(15 * time.Second)
		s.expectOwner("")
	})
}

func TestAnOwnerThatFallsSilentIsShownAsNotConnected(t *testing.T) {
	eitherWay(t, admin.NewVolume{}, func(s *story, dial load.Dialer) {
		expect := func(connected bool, since time.Time) {
			s.Helper()
			time.Sleep(time.Minute)
			v := s.volume()
			if v.Owner.Connected != connected || v.OwnerSince == nil || v.OwnerSince.Sub(since).Abs() > 5*time.Second {
				s.Fatalf("the owner is %+v since %v, want %v since %v", v.Owner, v.OwnerSince, connected, since)
			}
		}
		began := time.Now()
		c := s.open(dial)
		s.write(c, '1')
		expect(true, began)
		s.isolate(true, "w1")
		expect(false, time.Now())
		s.isolate(false, "w1")
		expect(true, began)
		c.Close()
		expect(false, time.Now())
	})
}

// A client that asks about an export and then chooses it must be told the same. One that only asks changes nothing.
func TestAQuestionAboutAnExportIsAnsweredLikeItsChoice(t *testing.T) {
	eitherWay(t, admin.NewVolume{}, func(s *story, dial load.Dialer) {
		readOnly := func() bool {
			s.Helper()
			conn, err := dial(s.Context())
			s.must(err)
			defer func() { _ = conn.Close() }()
			_, err = io.CopyN(io.Discard, conn, 18)
			s.must(err)
			option := proto.Order.AppendUint64(proto.Order.AppendUint32(nil, proto.FixedNewstyle), proto.MagicOption)
			option = proto.Order.AppendUint32(option, uint32(proto.OptInfo))
			_, err = conn.Write(proto.AppendString(option, string(append(proto.AppendString(nil, "v"), 0, 0))))
			s.must(err)
			reply := make([]byte, 20+12)
			_, err = io.ReadFull(conn, reply)
			s.must(err)
			return proto.Order.Uint16(reply[30:])&proto.ReadOnly != 0
		}
		if readOnly() {
			s.Fatal("a free volume is said to be read-only")
		}
		time.Sleep(time.Second)
		owner := s.connect("w2", "g2")
		s.write(owner, '1')
		if !readOnly() {
			s.Fatal("another's volume is said to be writable")
		}
		owner.Disconnect(s.Context())
		s.write(s.open(dial), '2')
	})
}

func TestAnAttachWhoseOwnerHasNotReturnedIsNotShownAsConnected(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, restart func()) {
		s.write(s.open(dial), '1')
		restart()
		for _, connected := range []bool{false, true} {
			time.Sleep(10 * time.Second)
			if owner := s.volume().Owner; owner.Connected != connected {
				s.Fatalf("the owner is %+v", owner)
			}
			s.open(dial)
		}
	})
}
