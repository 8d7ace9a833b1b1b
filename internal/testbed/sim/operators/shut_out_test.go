package operators

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

func TestARefusalDoesNotShowThatAVolumeExists(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		refusals := func() (said string) {
			for _, export := range []string{"closed", "closed@monday"} {
				_, plain := s.TryExport("w1", "g1", export)
				_, attached := s.Attach(s.Context(), "w1", export)
				if plain == nil || attached == nil {
					s.Fatalf("the handshakes gave %v and %v", plain, attached)
				}
				said += plain.Error() + attached.Error()
			}
			return said
		}
		missing := refusals()
		s.Create(admin.NewVolume{Name: "closed", Size: sim.MiB, Writers: []string{"w2"}})
		if closed := refusals(); closed != missing {
			s.Errorf("%q became %q", missing, closed)
		}
	})
}

func TestARestoreAdmitsNoRevokedOperatorBeforeAServerReports(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Create(admin.NewVolume{Name: "unreleased", Size: sim.MiB, Writers: []string{"w2"}})
		restore := s.BackUp()
		_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Serials: []string{sim.Bob.Serial}})
		s.Must(err)
		s.ExpectCode(s.AsBob(s.Leader(), "status", "{}"), admin.Denied)
		restore(true, s.Named("s")...)
		for _, manager := range s.Named("m") {
			for op, args := range map[string]string{"nodes": "{}", "volumes": "{}", "groups": "{}", "decisions": "{}", "remove-manager": `{"name":"m3"}`} {
				s.ExpectCode(s.AsBob(manager, op, args), admin.Unavailable)
			}
			status := string(s.AsBob(manager, "status", "{}").Result)
			if !strings.Contains(status, "finish-restore") || strings.Contains(status, "unreleased") || !strings.Contains(status, `"attention":[]`) {
				s.Errorf("the status of %s is %s", manager, status)
			}
		}
	})
}

// askG1 makes a call as a workstation's own program could.
func askG1(s *sim.Story, q wire.Attach) (wire.Attached, error) {
	links := s.Link(cluster.Identity{Name: "w1", Role: cluster.Client}, s.Net.Host("w1"), nil)
	defer links.Close()
	links.Learn(s.Gateways...)
	return link.Ask[wire.Attach, wire.Attached](s.Context(), links.Peer("g1", link.Main), wire.KindAttach, q)
}

// lyingGateway revokes g1, which goes on answering as if it heard a leader, with revocations of its own.
// The function starts an attach and a client of it, and reports whether g1 was asked to let that client in.
func lyingGateway(s *sim.Story, claimed *cluster.Revocations) (isUsed func(mayNotStart bool) bool) {
	lie, err := askG1(s, wire.Attach{Volume: "v", LookUp: true})
	s.Must(err)
	lie.Revoked = claimed
	_, err = s.Admin().Revoke(s.Context(), admin.Revocation{Names: []string{"g1"}})
	s.Must(err)
	var started, used atomic.Bool
	link.Answer(s.Process("g1").Links, wire.KindAttach, func(_ context.Context, _ cluster.Identity, q wire.Attach) (wire.Attached, wire.Code) {
		used.CompareAndSwap(false, started.Load() && q.LookUp)
		return lie, wire.OK
	})
	return func(mayNotStart bool) bool {
		ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
		defer cancel()
		dial, err := s.Attach(ctx, "w1", "v")
		if err != nil && mayNotStart && (claimed != nil || strings.Contains(err.Error(), "refused as revoked")) {
			return false
		}
		s.Must(err)
		started.Store(true)
		conn, err := dial(ctx)
		s.Must(err)
		defer func() { _ = conn.Close() }()
		_, err = nbdclient.Connect(ctx, conn, "v", nbdclient.Options{})
		if !used.Load() {
			s.Must(err)
		}
		return used.Load()
	}
}

func TestAStartingAttachUsesNoRevokedGateway(t *testing.T) {
	for name, accuses := range map[string]bool{"it keeps quiet": false, "it accuses the others": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				var claimed *cluster.Revocations
				if accuses {
					claimed = new(cluster.Revocations)
					for _, other := range s.Named("g")[1:] {
						claimed.Names = append(claimed.Names, cluster.RevokedName{Name: other, Epoch: 1 << 50})
					}
				}
				if lyingGateway(s, claimed)(accuses) { // it cannot tell who lies
					s.Errorf("it used a revoked gateway that claimed %v", claimed)
				}
			})
		})
	}
}

func TestAnAttachRemembersThatAGatewayIsRevoked(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		ctx, stop := context.WithCancel(s.Context())
		defer stop()
		_, err := s.Attach(ctx, "w1+earlier", "v")
		s.Must(err)
		isUsed := lyingGateway(s, nil)
		time.Sleep(10 * time.Second)
		stop()
		s.CutBetween(true, []string{"w1"}, s.Named("g")[1:])
		if isUsed(true) {
			s.Errorf("it used a gateway that its workstation had heard to be revoked")
		}
	})
}

func TestAnAttachThatReachesOnlyARevokedGatewayDoesNotUseIt(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		isUsed := lyingGateway(s, nil)
		s.CutBetween(true, []string{"w1"}, s.Named("g")[1:])
		known.Bug(s, known.Always, isUsed(false), "nobody could tell it of the revocation")
	})
}

func TestAMadeUpCallDoesNotShowThatAVolumeExists(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Writers: []string{"w2"}}, func(s *sim.Story) {
		id := s.Record().ID.Volume() // which is easily guessed
		for name, q := range map[string]wire.Attach{
			"a heartbeat":       {},
			"a look-up":         {LookUp: true},
			"a registration":    {Register: &wire.Register{Volume: id}},
			"a listing":         {List: &wire.Register{Volume: id, Lists: wire.ListViewer}},
			"a claim":           {Own: &wire.Own{Volume: id}},
			"a lost connection": {Leave: &wire.Leave{Volume: id}},
			"a goodbye":         {Leave: &wire.Leave{Volume: id, Orderly: true}},
			"a wrong guess":     {Leave: &wire.Leave{Volume: id + 1, Orderly: true}},
		} {
			about := func(volume string) string {
				q.Volume = volume
				found, err := askG1(s, q)
				found.Epoch, found.Caller, found.Sound = 0, cluster.Caller{}, false
				return fmt.Sprintf("%v, %+v", err, found)
			}
			if closed, missing := about("v"), about("w"); closed != missing {
				s.Errorf("%s gets %s, and for a missing volume %s", name, closed, missing)
			}
		}
	})
}

// Gateways that have restarted do not know that it once had access, and answer it as a stranger.
func TestAnAttachThatWasAnsweredAsAStrangerReadsOnOnceItIsLetIn(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Writers: []string{"w2"}, Readers: []string{"w1"}}, func(s *sim.Story) {
		ctx, cancel := context.WithCancel(s.Context())
		defer cancel()
		dial, err := s.Attach(ctx, "w1", "v")
		s.Must(err)
		conn, err := dial(s.Context())
		s.Must(err)
		defer func() { _ = conn.Close() }()
		c, err := nbdclient.Connect(s.Context(), conn, "v", nbdclient.Options{})
		s.Must(err)
		s.Expect(c, 0)
		s.EditAccess(admin.AccessEdit{Remove: []string{"w1"}})
		for _, g := range s.Named("g") {
			s.Must(s.Kill(g))
			s.Must(s.Start(g))
		}
		time.Sleep(10 * time.Second)
		if c.Read(make([]byte, 4096), 0) == nil {
			s.Error("it read without access")
		}
		s.EditAccess(admin.AccessEdit{AddReaders: []string{"w1"}})
		time.Sleep(5 * time.Second)
		s.Expect(c, 0)
	})
}

// It gets the very answers that a revoked gateway can give.
func TestAnAttachStartsThroughTheOneGatewayThatItReaches(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.CutBetween(true, []string{"w1"}, s.Named("g")[1:])
		ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
		defer cancel()
		_, err := s.Attach(ctx, "w1", "v")
		s.Must(err)
	})
}
