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

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/gateway"
	"causeway/internal/testbed/known"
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
	a, err := gateway.Attach(s.Context(), gateway.AttachConfig{
		Link: l.links, Identity: id.Name, Volume: "v", Gateways: s.Gateways[:1], Log: log,
		Tokens: gateway.TokenFile{FS: s.Tokens, Name: id.Name, Lock: func() (io.Closer, error) { return io.NopCloser(nil), nil }},
		Exited: func(frontend.Process) bool { return false }, SameProcess: nbd.SameProcess,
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

// Until the lists name a network, a pass is good at any address.
func TestTheFirstNetworkInAListJudgesAMovedAttachByItsFormerAddress(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true, Writers: []string{"laptop"}}, func(s *sim.Story) {
		l, detach := newLaptop(s)
		defer detach()
		s.Write(l.Client, '1')
		s.Isolate(true, "g1")
		l.become("w2", firstSerial)
		time.Sleep(time.Second)
		s.EditAccess(admin.AccessEdit{AddWriters: []string{sim.NetworkOf("w1")}, Remove: []string{"laptop"}, Force: true})
		known.Bug(s, known.Always, len(s.Ownership().Writers) > 0, "a writer outside the only listed network is not fenced")
	})
}
