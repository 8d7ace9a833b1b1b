package owners

import (
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/gateway/attach"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// laptop is an attach of g1's whose address and certificate can change while it runs.
type laptop struct {
	*nbdclient.Client
	s     *sim.Story
	links *link.Node

	mu         sync.Mutex
	at, serial string
}

const firstSerial, secondSerial = "1111111111111111", "2222222222222222"

func (l *laptop) Dial(ctx context.Context, addr string) (net.Conn, error) {
	l.mu.Lock()
	at := l.at
	l.mu.Unlock()
	return l.s.Net.Host(at).Dial(ctx, addr)
}

type laptopSecurity struct {
	simnet.Security
	l *laptop
}

func (s laptopSecurity) Client(conn net.Conn, want cluster.Identity) (net.Conn, link.Proof, error) {
	s.l.mu.Lock()
	s.Serial = s.l.serial
	s.l.mu.Unlock()
	return s.Security.Client(conn, want)
}

func (l *laptop) become(at, serial string) {
	l.mu.Lock()
	l.at, l.serial = at, serial
	l.mu.Unlock()
	l.links.Reconnect()
}

// newLaptop starts at w1's address, with firstSerial.
func newLaptop(s *sim.Story) (_ *laptop, detach func()) {
	l, log := &laptop{s: s, at: "w1", serial: firstSerial}, slog.New(slog.DiscardHandler)
	id := cluster.Identity{Name: "laptop", Role: cluster.Client}
	l.links = link.New(link.Config{Self: id, Network: l, Security: laptopSecurity{simnet.Security{Identity: id}, l}, Log: log})
	a, err := attach.Start(s.Context(), attach.Config{
		Link: l.links, Identity: id.Name, Volume: "v", Gateways: s.Gateways[:1], Log: log,
		Tokens: attach.TokenFile{Store: disk.Whole{FS: s.Tokens, Name: id.Name}, Lock: func() (io.Closer, error) { return io.NopCloser(nil), nil }},
		Exited: func(frontend.Process) bool { return false }, SameProcess: nbd.SameProcess, ProcessKey: nbd.ProcessKey,
	})
	s.Must(err)
	ctx, detach := context.WithCancel(s.Context())
	socket := s.Net.Host(id.Name).Listen(id.Name + ":nbd")
	s.Tasks.Go(func() {
		defer l.links.Close()
		defer a.Close()
		_ = a.Serve(ctx, func(ctx context.Context) error { return (&nbd.Server{Backend: a, Log: log}).Serve(ctx, socket) })
	})
	l.Client = s.Connect(id.Name, id.Name)
	return l, detach
}

func TestAnAttachIsJudgedByItsPresentAddress(t *testing.T) {
	t.Parallel()
	for name, shared := range map[string]bool{"shared": true, "owned": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: shared, Writers: []string{sim.NetworkOf("w1"), sim.NetworkOf("w2"), sim.NetworkOf("w3")}}, func(s *sim.Story) {
				l, detach := newLaptop(s)
				defer detach()
				s.Write(l.Client, '1')
				l.become("w2", firstSerial)
				time.Sleep(3 * time.Second)
				_, err := s.Admin().EditAccess(s.Context(), admin.AccessEdit{Name: "v", Remove: []string{sim.NetworkOf("w2")}})
				s.ExpectRefusal(err, "may cut off")
				s.Write(l.Client, '2')

				s.Isolate(true, "g1")
				s.EditAccess(admin.AccessEdit{Remove: []string{sim.NetworkOf("w2")}, Force: true})
				writeAcrossHeal(s, l.Client, func() {})
				s.Expect(s.Connect("w3", "g2"), '2')
			})
		})
	}
}

func TestTheLogLearnsOfARenewalThatCameDuringAnOutage(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		l, detach := newLaptop(s)
		defer detach()
		s.Write(l.Client, '1')
		s.Isolate(true, "g1")
		l.become("w1", secondSerial)
		time.Sleep(30 * time.Second)
		s.Isolate(false, "g1")
		time.Sleep(15 * time.Second)
		s.Write(l.Client, '2')
		_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Serials: []string{firstSerial}})
		s.Must(err)
		time.Sleep(time.Second)
		s.Write(l.Client, '3')
	})
}

func TestAnAttachThatMovesWhileCutOffCannotWriteFromARemovedNetwork(t *testing.T) {
	t.Parallel()
	for name, shared := range map[string]bool{"shared": true, "owned": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: shared, Writers: []string{sim.NetworkOf("w1"), sim.NetworkOf("w2")}}, func(s *sim.Story) {
				l, detach := newLaptop(s)
				defer detach()
				s.Write(l.Client, '1')
				s.Isolate(true, "g1")
				l.become("w2", firstSerial)
				time.Sleep(time.Second)
				changed := s.EditAccess(admin.AccessEdit{Remove: []string{sim.NetworkOf("w2")}, Force: true})
				if !slices.Contains(changed.Unheard, "g1") {
					s.Errorf("the command names %q as not having heard", changed.Unheard)
				}
				writeAcrossHeal(s, l.Client, func() {})
				s.Expect(s.Connect("w1", "g2"), '1')
			})
		})
	}
}

// The move costs only time.
func TestAnAttachThatMovesWhileCutOffWritesOnOnceTheLogKnows(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Writers: []string{sim.NetworkOf("w1"), sim.NetworkOf("w2")}}, func(s *sim.Story) {
		l, detach := newLaptop(s)
		defer detach()
		s.Write(l.Client, '1')
		s.Isolate(true, "g1")
		l.become("w2", firstSerial)
		time.AfterFunc(5*time.Second, func() { s.Isolate(false, "g1") })
		s.Write(l.Client, '2')
	})
}

func TestAnAttachThatWasFencedBeforeItMovedIsToldAtOnce(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Writers: []string{sim.NetworkOf("w1"), sim.NetworkOf("w2")}}, func(s *sim.Story) {
		l, detach := newLaptop(s)
		defer detach()
		s.Write(l.Client, '1')
		_, err := s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{Force: true})
		s.Must(err)
		l.become("w2", firstSerial)
		began := time.Now()
		if err := l.Write(sim.BlockOf('x'), 0); err == nil || time.Since(began) > 3*time.Second {
			s.Errorf("after %v its write gives %v", time.Since(began), err)
		}
	})
}

func TestAnAttachThatMovesNeedsNoLeader(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Writers: []string{sim.NetworkOf("w1"), sim.NetworkOf("w2")}}, func(s *sim.Story) {
		l, detach := newLaptop(s)
		defer detach()
		s.Write(l.Client, '1')
		s.Isolate(true, s.Named("m")...)
		l.become("w2", firstSerial)
		s.Write(l.Client, '2')
	})
}

// The log has the former address or certificate, and so fences nobody. The gateway never hears of the change.
func TestAnAttachThatChangesWhileCutOffIsShutOutAsItIsNow(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		at, serial, op string
		args           any
	}{
		"the first network": {"w2", firstSerial, "set-access", admin.Access{Name: "v", Writers: []string{sim.NetworkOf("w1")}}},
		"a reader's network": {"w2", firstSerial, "set-access",
			admin.Access{Name: "v", Writers: []string{sim.NetworkOf("w1")}, Readers: []string{sim.NetworkOf("w2")}}},
		"a new certificate": {"w1", secondSerial, "revoke", admin.Revocation{Serials: []string{secondSerial}}},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true, Writers: []string{"laptop"}}, func(s *sim.Story) {
				l, detach := newLaptop(s)
				defer detach()
				s.Write(l.Client, '1')
				s.Isolate(true, "g1")
				l.become(c.at, c.serial)
				time.Sleep(time.Second)
				if e := s.Repeatable(c.op, c.args)(); e != nil {
					s.Fatal(e)
				}
				healWithoutManagers(s, s.Named("s"))
				if l.Write(sim.BlockOf('x'), 0) == nil {
					s.Error("the command has succeeded, and the client still writes")
				}
				s.Isolate(false, s.Named("m")...)
				s.Isolate(false, "g1")
				s.Whole()
				_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Open: true})
				s.Must(err)
				s.Expect(s.Connect("w3", "g2"), '1')
			})
		})
	}
}

// A write that its gateway let in before it heard may be on its way.
func TestAChangeOfAccessWaitsForTheServersOfAnAttach(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: sim.MiB, Writers: []string{"laptop"}}, func(s *sim.Story) {
		l, detach := newLaptop(s)
		defer detach()
		s.Write(l.Client, '1')
		s.Isolate(true, s.A, s.B)
		_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Writers: []string{sim.NetworkOf("w1")}})
		s.ExpectPending(err)
	})
}
