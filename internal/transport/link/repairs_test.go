package link

import (
	"net"
	"testing"
	"time"

	"causeway/internal/cluster"
)

func TestOnlyFrequentLossesMakeACarrierLossy(t *testing.T) {
	for name, c := range map[string]struct {
		step  repairs
		every time.Duration
		want  bool
	}{
		"no loss":                 {repairs{segments: 10}, 20 * time.Millisecond, false},
		"a tenth of ours":         {repairs{segments: 10, lost: 1}, 20 * time.Millisecond, true},
		"a tenth of theirs":       {repairs{segments: 10, disordered: 1}, 20 * time.Millisecond, true},
		"one in a thousand":       {repairs{segments: 1000, lost: 1}, 20 * time.Millisecond, false},
		"one hole, many after it": {repairs{segments: 1000, disordered: 500}, 20 * time.Millisecond, false},
		"far apart":               {repairs{segments: 10, lost: 1}, 2 * time.Second, false},
	} {
		var g repairCount
		var now repairs
		lossy := false
		for i := range time.Duration(20) {
			now = repairs{now.segments + c.step.segments, now.lost + c.step.lost, now.disordered + c.step.disordered}
			lossy = g.note(now, (i+1)*c.every) || lossy
		}
		if lossy != c.want {
			t.Errorf("%s: lossy is %v", name, lossy)
		}
	}
}

func TestAShortRTOMarksBothEndsOfNewConnectionsWhileItLasts(t *testing.T) {
	n := New(Config{Self: cluster.Identity{Name: "s1", Role: cluster.Server}, Network: TCP{}})
	defer n.Close()
	var plain net.ListenConfig
	plain.SetMultipathTCP(false) // a multipath listener refuses the options
	var listeners [2]net.Listener
	for i := range listeners {
		l, err := plain.Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = l.Close() }()
		n.rto.govern(l)
		listeners[i] = l
	}
	l := listeners[0]
	for i, step := range []func(){func() {}, n.rto.shorten, n.rto.restore} {
		step()
		dialled, err := n.connect(t.Context(), l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		accepted, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		for _, c := range []net.Conn{dialled, accepted} {
			if got := newSocket(c).hasShortRTO(); got != (i == 1) {
				t.Errorf("step %d: the short time-out is %v", i, got)
			}
			abort(c)
		}
	}
}

// What TCP sent again during a cut must not make the connection lossy when it next has work.
func TestAnOutageIsNoLoss(t *testing.T) {
	near, far := net.Pipe()
	defer abort(near)
	defer abort(far)
	c := &conn{sock: newSocket(near)}
	c.repairCount = newRepairCount(repairs{lost: -lossyAfter}, 0) // a pipe's counts are all zero
	c.forgetLosses(time.Second)
	if c.note(c.sock.repairs(), 2*time.Second) {
		t.Error("it is lossy")
	}
}

// distant is a connection whose kernel measures a round trip that can be set.
type distant struct {
	net.Conn
	trip time.Duration
}

func (d *distant) RoundTrip() time.Duration { return d.trip }

// A cut can lengthen the kernel's round trips too. Only another ping tells that from a queue, which would slow the next search.
func TestEachNewSignOfAQueueIsChecked(t *testing.T) {
	n := New(Config{Self: cluster.Identity{Name: "g1", Role: cluster.Gateway}})
	defer n.Close()
	p, kernel := n.Peer("s1", Main), &distant{}
	c := &conn{sock: newSocket(kernel)}
	for _, kernel.trip = range []time.Duration{0, time.Second} { // of two outages, the second looks like a queue
		c.pinged, c.pingedAt = true, p.clock
		p.clock += time.Second
		p.noteQueue(c)
	}
	if !p.queued() || !p.check {
		t.Errorf("a queue is suspected: %v, and checked: %v", p.queued(), p.check)
	}
}
