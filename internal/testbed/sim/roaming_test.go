package sim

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
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// laptop is an attach of g1's whose address and certificate can change while it runs.
type laptop struct {
	*nbdclient.Client
	s     *story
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
func (s *story) newLaptop() (_ *laptop, detach func()) {
	l, log := &laptop{s: s, at: "w1", serial: firstSerial}, slog.New(slog.DiscardHandler)
	id := cluster.Identity{Name: "laptop", Role: cluster.Client}
	l.links = link.New(link.Config{Self: id, Network: l, Security: laptopSecurity{simnet.Security{Identity: id}, l}, Log: log})
	a, err := gateway.Attach(s.Context(), gateway.AttachConfig{
		Link: l.links, Identity: id.Name, Volume: "v", Gateways: s.gateways[:1], Log: log,
		Tokens: gateway.TokenFile{FS: s.tokens, Name: id.Name, Lock: func() (io.Closer, error) { return io.NopCloser(nil), nil }},
		Exited: func(frontend.Process) bool { return false }, SameProcess: nbd.SameProcess,
	})
	s.must(err)
	ctx, detach := context.WithCancel(s.Context())
	socket := s.Net.Host(id.Name).Listen(id.Name + ":nbd")
	s.tasks.Go(func() {
		defer l.links.Close()
		defer a.Close()
		_ = a.Serve(ctx, func(ctx context.Context) error { return (&nbd.Server{Backend: a, Log: log}).Serve(ctx, socket) })
	})
	l.Client = s.connect(id.Name, id.Name)
	return l, detach
}

func TestAnAttachIsJudgedByItsPresentAddress(t *testing.T) {
	for name, shared := range map[string]bool{"shared": true, "owned": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: shared, Writers: []string{networkOf("w1"), networkOf("w2"), networkOf("w3")}}, func(s *story) {
				l, detach := s.newLaptop()
				defer detach()
				s.write(l.Client, '1')
				l.become("w2", firstSerial)
				time.Sleep(3 * time.Second)
				_, err := s.Admin().EditAccess(s.Context(), admin.AccessEdit{Name: "v", Remove: []string{networkOf("w2")}})
				s.expectRefusal(err, "may cut off")
				s.write(l.Client, '2')

				s.isolate(true, "g1")
				s.editAccess(admin.AccessEdit{Remove: []string{networkOf("w2")}, Force: true})
				s.writeAcrossHeal(l.Client, func() {})
				s.expect(s.connect("w3", "g2"), '2')
			})
		})
	}
}

func TestTheLogLearnsOfARenewalThatCameDuringAnOutage(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		l, detach := s.newLaptop()
		defer detach()
		s.write(l.Client, '1')
		s.isolate(true, "g1")
		l.become("w1", secondSerial)
		time.Sleep(30 * time.Second)
		s.isolate(false, "g1")
		time.Sleep(15 * time.Second)
		s.write(l.Client, '2')
		_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Serials: []string{firstSerial}})
		s.must(err)
		time.Sleep(time.Second)
		s.write(l.Client, '3')
	})
}

func TestKnownIssueAnAttachThatMovesWhileCutOffIsJudgedByItsFormerAddress(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true, Writers: []string{networkOf("w1"), networkOf("w2")}}, func(s *story) {
		l, detach := s.newLaptop()
		defer detach()
		s.write(l.Client, '1')
		s.isolate(true, "g1")
		l.become("w2", firstSerial)
		time.Sleep(time.Second)
		changed := s.editAccess(admin.AccessEdit{Remove: []string{networkOf("w2")}, Force: true})
		if !slices.Contains(changed.Unheard, "g1") {
			s.Errorf("the command names %q as not having heard", changed.Unheard)
		}
		known.Bug(s, known.Always, len(s.ownership().Writers) > 0, "a writer in a network that was removed is not fenced")
	})
}
