package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/simnet"
)

func networkOf(workstation string) string {
	return netip.PrefixFrom(simnet.Addr(workstation), 128).String()
}

// writeAcrossHeal has a client write while g1 is cut off, does something else, and heals the cut. The write must fail.
func (s *story) writeAcrossHeal(c *nbdclient.Client, meanwhile func()) {
	s.Helper()
	outcome := make(chan error, 1)
	go func() { outcome <- c.Write(blockOf('x'), 0) }()
	time.Sleep(500 * time.Millisecond)
	meanwhile()
	s.isolate(false, "g1")
	if <-outcome == nil {
		s.Error("the write of a client that was shut out was acknowledged")
	}
}

func TestAWriterThatLostItsAccessIsFencedThoughItsGatewayMissedIt(t *testing.T) {
	for name, kind := range map[string]struct{ shared, wrote bool }{"shared": {true, true}, "the owner": {false, true}, "not yet the owner": {}} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: kind.shared, Writers: []string{networkOf("w1"), networkOf("w2")}}, func(s *story) {
				s.takeTurn('1')
				removed := s.connect("w1", "g1")
				if kind.wrote {
					s.write(removed, '1')
				}
				s.isolate(true, "g1")
				changed := s.editAccess(admin.AccessEdit{Remove: []string{networkOf("w1")}, Force: true})
				if !slices.Equal(changed.Unheard, []string{"g1"}) {
					s.Errorf("the command names %q as not having heard", changed.Unheard)
				}
				s.writeAcrossHeal(removed, func() {})
				s.expect(s.connect("w2", "g2"), '1')
			})
		})
	}
}

func TestARevokedWriterIsFencedThoughItsGatewayMissedIt(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		revoked, detach := s.attach("w1")
		defer detach()
		other := s.connect("w2", "g2")
		s.write(revoked, '1')
		s.isolate(true, "g1")
		done, err := s.Admin().Revoke(s.Context(), admin.Revocation{Names: []string{"w1"}})
		if s.must(err); !slices.Equal(done.Unheard, []string{"g1"}) {
			s.Errorf("the command names %q as not having heard", done.Unheard)
		}
		if o := s.ownership(); len(o.Writers) != 1 || o.Required == 0 {
			s.Errorf("the log still lets it write: %+v", o)
		}
		s.writeAcrossHeal(revoked, func() { s.write(other, '2') })
		s.expect(other, '2')
	})
}

func TestAChangeOfAccessFencesNobodyElse(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		plain := s.connect("w1", "g1")
		attached, detach := s.attach("w2")
		defer detach()
		changed, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Writers: []string{networkOf("w1"), networkOf("w2")}})
		if s.must(err); len(changed.Unheard) > 0 || s.ownership().Required != 0 {
			s.Errorf("%q have not heard, and the writers are %+v", changed.Unheard, s.ownership())
		}
		s.write(plain, '1')
		s.write(attached, '2')
	})
}

// stall pauses a gateway until it has been marked down.
func (s *story) stall(gateway string) (resume func()) {
	s.must(s.Pause(gateway, true))
	s.await("a verdict", func() bool { return s.stateOf(gateway) == "down" })
	return func() { s.must(s.Pause(gateway, false)) }
}

func TestAnUnforcedChangeSparesAWriterWhoseGatewayIsDown(t *testing.T) {
	for name, shared := range map[string]bool{"shared": true, "owned": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: shared}, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				resume := s.stall("g1")
				_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Writers: []string{"other"}})
				s.expectRefusal(err, "may cut off")
				resume()
				s.write(c, '2')
			})
		})
	}
}

func TestAGatewayThatIsDownMayHaveAVolumeOpen(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		resume := s.stall("g1")
		_, err := s.Admin().DeleteVolume(s.Context(), s.volume(), admin.DeleteOptions{})
		s.expectRefusal(err, "g1 did not say")
		_, err = s.Admin().SetShared(s.Context(), "v", true)
		s.expectRefusal(err, "g1 did not say")
		resume()
		s.write(c, '1')
	})
}

// g2 is slow to say who has the volume open. The client comes after g1 has said that nobody has.
func TestNoClientSlipsInBeforeADeletion(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		v, deleted := s.volume(), make(chan error, 1)
		s.must(s.Pause("g2", true))
		time.AfterFunc(500*time.Millisecond, func() { s.must(s.Pause("g2", false)) })
		go func() {
			_, err := s.Admin().DeleteVolume(s.Context(), v, admin.DeleteOptions{})
			deleted <- err
		}()
		time.Sleep(200 * time.Millisecond)
		_, opened := s.openExport(s.Dial("w1", "g1"), "v"+identityOf("w1"))
		if err := <-deleted; (err == nil) == (opened == nil) {
			s.Fatalf("the deletion gave %v, and the handshake %v", err, opened)
		}
	})
}

func TestNoClientKeepsItsCacheAcrossUseAside(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		first := s.loseDuringRefill()
		s.acceptLoss(s.b)
		s.write(first, '2')
		first.Disconnect(s.Context())
		s.must(s.Start(s.a))
		time.Sleep(30 * time.Second)

		dial, detach := s.socket("w2")
		plain, attached := s.tagged(s.Dial("w1", "g1"), "guest"), s.open(dial)
		s.expect(plain, '2')
		s.expect(attached, '2')
		refusal := s.useAside(s.a)
		attached.Close()
		plain.Close()
		detach()
		s.expectRefusal(refusal, "in use")

		s.must(s.useAside(s.a))
		dial, detach = s.socket("w2")
		defer detach()
		s.expectReadOnly(s.tagged(s.Dial("w1", "g1"), "guest"))
		s.expectReadOnly(s.open(dial))
		fresh := s.connect("w3", "g1")
		s.expect(fresh, '1')
		s.write(fresh, '3')
	})
}

func TestAttachLeavesARevokedGatewayAtOnce(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Names: []string{"g1"}})
		s.must(err)
		time.Sleep(3 * time.Second)
		s.mu.Lock()
		g1 := s.nodes["g1"].running.links
		s.mu.Unlock()
		before := g1.Stats().BytesReceived
		s.must(c.Write(make([]byte, mib), 0))
		if got := g1.Stats().BytesReceived - before; got >= mib {
			s.Errorf("the revoked gateway was sent %d bytes", got)
		}
	})
}

func TestTheAPIOpensAVolumeOnlyIfToldTo(t *testing.T) {
	tell(t, admin.NewVolume{Writers: []string{"other"}}, func(s *story) {
		s.expectCode(s.asBob("m1", "set-access", `{"name":"v"}`), admin.Invalid)
		s.expectCode(s.asBob("m1", "set-access", `{"name":"v","writers":[]}`), admin.Invalid)
		s.expectCode(s.asBob("m1", "create-volume", `{"name":"b","size":4096,"writers":[]}`), admin.Invalid)
		_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Open: true})
		s.must(err)
		s.takeTurn('1')
	})
}

func TestKnownIssueARemovedReaderReadsOnWhileCutOffFromTheManagers(t *testing.T) {
	tell(t, admin.NewVolume{Readers: []string{networkOf("w1")}, Writers: []string{networkOf("w2")}}, func(s *story) {
		reader := s.connect("w1", "g1")
		s.expect(reader, 0)
		s.isolate(true, "g1", s.a, s.b)
		if changed := s.editAccess(admin.AccessEdit{Remove: []string{networkOf("w1")}}); !slices.Contains(changed.Unheard, "g1") {
			s.Errorf("the command names %q as not having heard", changed.Unheard)
		}
		known.Bug(s, known.Always, reader.Read(blockOf(0), 0) == nil, "a reader that was taken off the list went on reading")
	})
}
