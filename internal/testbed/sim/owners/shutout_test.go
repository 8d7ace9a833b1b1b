package owners

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// writeAcrossHeal has a client write while g1 is cut off, does something else, and heals the cut. The write must fail.
func writeAcrossHeal(s *sim.Story, c *nbdclient.Client, meanwhile func()) {
	s.Helper()
	outcome := make(chan error, 1)
	go func() { outcome <- c.Write(sim.BlockOf('x'), 0) }()
	time.Sleep(500 * time.Millisecond)
	meanwhile()
	s.Isolate(false, "g1")
	if <-outcome == nil {
		s.Error("the write of a client that was shut out was acknowledged")
	}
}

func TestAWriterThatLostItsAccessIsFencedThoughItsGatewayMissedIt(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]struct{ shared, wrote bool }{"shared": {true, true}, "the owner": {false, true}, "not yet the owner": {}} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: kind.shared, Writers: []string{sim.NetworkOf("w1"), sim.NetworkOf("w2")}}, func(s *sim.Story) {
				s.TakeTurn('1')
				removed := s.Connect("w1", "g1")
				if kind.wrote {
					s.Write(removed, '1')
				}
				s.Isolate(true, "g1")
				changed := s.EditAccess(admin.AccessEdit{Remove: []string{sim.NetworkOf("w1")}, Force: true})
				if !slices.Equal(changed.Unheard, []string{"g1"}) {
					s.Errorf("the command names %q as not having heard", changed.Unheard)
				}
				writeAcrossHeal(s, removed, func() {})
				s.Expect(s.Connect("w2", "g2"), '1')
			})
		})
	}
}

func TestARevokedWriterIsFencedThoughItsGatewayMissedIt(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		revoked, detach := s.ConnectByAttach("w1")
		defer detach()
		other := s.Connect("w2", "g2")
		s.Write(revoked, '1')
		s.Isolate(true, "g1")
		done, err := s.Admin().Revoke(s.Context(), admin.Revocation{Names: []string{"w1"}})
		if s.Must(err); !slices.Equal(done.Unheard, []string{"g1"}) {
			s.Errorf("the command names %q as not having heard", done.Unheard)
		}
		if o := s.Ownership(); len(o.Writers) != 1 || o.Required == 0 {
			s.Errorf("the log still lets it write: %+v", o)
		}
		writeAcrossHeal(s, revoked, func() { s.Write(other, '2') })
		s.Expect(other, '2')
	})
}

func TestAChangeOfAccessFencesNobodyElse(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		plain := s.Connect("w1", "g1")
		attached, detach := s.ConnectByAttach("w2")
		defer detach()
		changed, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Writers: []string{sim.NetworkOf("w1"), sim.NetworkOf("w2")}})
		if s.Must(err); len(changed.Unheard) > 0 || s.Ownership().Required != 0 {
			s.Errorf("%q have not heard, and the writers are %+v", changed.Unheard, s.Ownership())
		}
		s.Write(plain, '1')
		s.Write(attached, '2')
	})
}

// stall pauses a gateway until it has been marked down.
func stall(s *sim.Story, gateway string) (resume func()) {
	s.Must(s.Pause(gateway, true))
	s.Await("a verdict", func() bool { return s.StateOf(gateway) == "down" })
	return func() { s.Must(s.Pause(gateway, false)) }
}

func TestAnUnforcedChangeSparesAWriterWhoseGatewayIsDown(t *testing.T) {
	t.Parallel()
	for name, shared := range map[string]bool{"shared": true, "owned": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				resume := stall(s, "g1")
				_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Writers: []string{"other"}})
				s.ExpectRefusal(err, "may cut off")
				resume()
				s.Write(c, '2')
			})
		})
	}
}

func TestAGatewayThatIsDownMayHaveAVolumeOpen(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		resume := stall(s, "g1")
		_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{})
		s.ExpectRefusal(err, "g1 did not say")
		_, err = s.Admin().SetShared(s.Context(), "v", true)
		s.ExpectRefusal(err, "g1 did not say")
		resume()
		s.Write(c, '1')
	})
}

// g2 is slow to say who has the volume open. The client comes after g1 has said that nobody has.
func TestNoClientSlipsInBeforeADeletion(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		v, deleted := s.Volume(), make(chan error, 1)
		s.Must(s.Pause("g2", true))
		time.AfterFunc(500*time.Millisecond, func() { s.Must(s.Pause("g2", false)) })
		go func() {
			_, err := s.Admin().DeleteVolume(s.Context(), v, admin.DeleteOptions{})
			deleted <- err
		}()
		time.Sleep(200 * time.Millisecond)
		_, opened := s.OpenExport(s.Dial("w1", "g1"), "v"+identityOf("w1"))
		if err := <-deleted; (err == nil) == (opened == nil) {
			s.Fatalf("the deletion gave %v, and the handshake %v", err, opened)
		}
	})
}

func TestNoClientKeepsItsCacheAcrossUseAside(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		first := s.LoseDuringRefill()
		s.AcceptLoss(s.B)
		first = s.Remount(first)
		s.Write(first, '2')
		first.Disconnect(s.Context())
		s.Must(s.Start(s.A))
		time.Sleep(30 * time.Second)

		dial, detach := s.Socket("w2")
		plain, attached := s.Tagged(s.Dial("w1", "g1"), "guest"), s.Open(dial)
		s.Expect(plain, '2')
		s.Expect(attached, '2')
		refusal := s.UseAside(s.A)
		attached.Close()
		plain.Close()
		detach()
		s.ExpectRefusal(refusal, "in use")

		s.Must(s.UseAside(s.A))
		dial, detach = s.Socket("w2")
		defer detach()
		expectReadOnly(s, s.Tagged(s.Dial("w1", "g1"), "guest"))
		expectReadOnly(s, s.Open(dial))
		fresh := s.Connect("w3", "g1")
		s.Expect(fresh, '1')
		s.Write(fresh, '3')
	})
}

func TestAttachLeavesARevokedGatewayAtOnce(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Names: []string{"g1"}})
		s.Must(err)
		time.Sleep(3 * time.Second)
		g1 := s.Process("g1").Links
		before := g1.Stats().BytesReceived
		s.Must(c.Write(make([]byte, sim.MiB), 0))
		if got := g1.Stats().BytesReceived - before; got >= sim.MiB {
			s.Errorf("the revoked gateway was sent %d bytes", got)
		}
	})
}

func TestTheAPIOpensAVolumeOnlyIfToldTo(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Writers: []string{"other"}}, func(s *sim.Story) {
		s.ExpectCode(s.AsBob("m1", "set-access", `{"name":"v"}`), admin.Invalid)
		s.ExpectCode(s.AsBob("m1", "set-access", `{"name":"v","writers":[]}`), admin.Invalid)
		s.ExpectCode(s.AsBob("m1", "create-volume", `{"name":"b","size":4096,"writers":[]}`), admin.Invalid)
		_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Open: true})
		s.Must(err)
		s.TakeTurn('1')
	})
}

func TestKnownIssueARemovedReaderReadsOnWhileCutOffFromTheManagers(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Readers: []string{sim.NetworkOf("w1")}, Writers: []string{sim.NetworkOf("w2")}}, func(s *sim.Story) {
		reader := s.Connect("w1", "g1")
		s.Expect(reader, 0)
		s.Isolate(true, "g1", s.A, s.B)
		changed, err := s.Admin().EditAccess(s.Context(), admin.AccessEdit{Name: "v", Remove: []string{sim.NetworkOf("w1")}})
		s.ExpectPending(err)
		if !slices.Contains(changed.Unheard, "g1") {
			s.Errorf("the command names %q as not having heard", changed.Unheard)
		}
		known.Bug(s, known.Always, reader.Read(sim.BlockOf(0), 0) == nil, "a reader that was taken off the list went on reading")
	})
}
