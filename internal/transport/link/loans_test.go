package link_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// lender is a server with few pages to lend, which answers each call with a part of a film.
type lender struct {
	*link.Node
	t       *testing.T
	ca      *pki.CA
	address cluster.Address
	film    []byte
}

func newLender(t *testing.T) *lender {
	l := &lender{t: t, ca: must(pki.NewCA()), film: bytes.Repeat(secret, 2*link.MaxBody/len(secret))}
	self := cluster.Identity{Name: "s1", Role: cluster.Server}
	l.Node, l.address = configuredOnLoopback(t, l.ca, link.Config{Self: self, Network: link.TCP{}, Memory: 64 << 20})
	l.Handle(wire.KindIO, func(r *link.Request) { r.Reply(wire.OK, nil, buf.Buf{B: l.part(r.Header)}) })
	return l
}

func (l *lender) part(header []byte) []byte {
	return l.film[binary.BigEndian.Uint32(header):][:binary.BigEndian.Uint32(header[4:])]
}

func (l *lender) gateway(name string, release cluster.Release) *link.Node {
	self := cluster.Identity{Name: name, Role: cluster.Gateway}
	gateway, _ := configuredOnLoopback(l.t, l.ca, link.Config{Self: self, Network: link.TCP{}, Release: release})
	gateway.Learn(l.address)
	return gateway
}

// workstation returns one whose gateway passes the server's replies on.
func (l *lender) workstation() (workstation, gateway *link.Node) {
	gateway, address := onLoopback(l.t, l.ca, "g1", cluster.Gateway, link.TCP{})
	gateway.Learn(l.address)
	gateway.Handle(wire.KindForward, func(r *link.Request) {
		gateway.Peer("s1", link.Main).Pass(r.Onward(), wire.KindIO, r.Header, buf.Buf{}, r.Reply)
	})
	workstation, _ = onLoopback(l.t, l.ca, "w1", cluster.Client, link.TCP{})
	workstation.Learn(address)
	return workstation, gateway
}

func (l *lender) read(gateway *link.Node, calls int, answered func(call int)) *sync.WaitGroup {
	return l.readFrom(gateway.Peer("s1", link.Main), wire.KindIO, calls, answered)
}

// readFrom makes calls of many sizes at once. Each answer is checked, and then given to a function that may hold the reader up.
func (l *lender) readFrom(peer *link.Peer, kind wire.Kind, calls int, answered func(call int)) *sync.WaitGroup {
	all, random := new(sync.WaitGroup), rand.New(rand.NewPCG(5, 6))
	all.Add(calls)
	for call := range calls {
		header := binary.BigEndian.AppendUint32(nil, random.Uint32N(link.MaxBody))
		header = binary.BigEndian.AppendUint32(header, []uint32{256<<10 - 1, 256 << 10, link.MaxBody, random.Uint32N(link.MaxBody)}[call%4])
		peer.Call(kind, header, buf.Buf{B: l.part(header)}, func(code wire.Code, _ []byte, body buf.Buf) {
			defer all.Done()
			if code != wire.OK || !bytes.Equal(body.B, l.part(header)) {
				l.t.Errorf("call %d: %v, with %d bytes that may differ", call, code, len(body.B))
			}
			answered(call)
		})
	}
	return all
}

func (l *lender) awaitLoans(what string, of *link.Node, enough func(lent, most int) bool) {
	l.t.Helper()
	for deadline := time.Now().Add(time.Minute); !enough(of.Loans()); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			l.t.Fatal("it never happened that", what)
		}
	}
}

func noLoans(lent, _ int) bool { return lent == 0 }

func wasUsed(buffer []byte) bool { return slices.Max(buffer) != 0 }

// On loopback, TCP acknowledges bytes that are still in the sender's pages.
func TestLentPagesAreKeptUntilASlowPeerHasReadThem(t *testing.T) {
	l := newLender(t)
	gateway := l.gateway("g1", cluster.Release{})
	l.read(gateway, 300, func(call int) { time.Sleep(time.Duration(call%3) * time.Millisecond) }).Wait()
	if resent := gateway.Stats().BytesResent; resent > 0 {
		t.Errorf("%d bytes were sent again, so a connection broke", resent)
	}
	for _, node := range []*link.Node{l.Node, gateway} {
		l.awaitLoans("an idle link gave all pages back", node, noLoans)
		buffers := node.Unlent()
		if _, most := node.Loans(); len(buffers) != most || !slices.ContainsFunc(buffers, wasUsed) {
			t.Errorf("%d buffers of %d are free, or none was ever lent", len(buffers), most)
		}
		if slices.ContainsFunc(buffers, func(b []byte) bool { return bytes.Contains(b, secret) }) {
			t.Error("a page that a socket may yet send holds plain text")
		}
	}
}

func TestAPeerThatReadsNothingHoldsHalfOfThePagesUntilItLeaves(t *testing.T) {
	l := newLender(t)
	stuck, wake := l.gateway("g1", cluster.Release{}), make(chan struct{})
	release := sync.OnceFunc(func() { close(wake) })
	defer release()
	l.read(stuck, 40, func(int) { <-wake })
	l.awaitLoans("the peer held its share", l.Node, func(lent, most int) bool { return lent == most/2 })

	l.read(l.gateway("g2", cluster.Release{}), 40, func(int) {}).Wait()
	l.awaitLoans("only that share was lent", l.Node, func(lent, most int) bool { return lent == most/2 })

	go release()
	stuck.Close()
	l.awaitLoans("all pages came back", l.Node, func(_, most int) bool { return len(l.Unlent()) == most })
}

func TestRepliesThatArePassedOnKeepTheirPagesUntilTheWorkstationHasReadThemOrLeft(t *testing.T) {
	l := newLender(t)
	workstation, gateway := l.workstation()
	allFree := func(_, most int) bool { return len(gateway.Unlent()) == most }
	peer := workstation.Peer("g1", link.Main)
	l.readFrom(peer, wire.KindForward, 300, func(call int) { time.Sleep(time.Duration(call%3) * time.Millisecond) }).Wait()
	if resent := workstation.Stats().BytesResent; resent > 0 {
		t.Errorf("%d bytes were sent again, so a connection broke", resent)
	}
	l.awaitLoans("an idle link gave all pages back", gateway, allFree)

	wake := make(chan struct{})
	release := sync.OnceFunc(func() { close(wake) })
	defer release()
	l.readFrom(peer, wire.KindForward, 40, func(int) { <-wake })
	l.awaitLoans("pages were lent", gateway, func(lent, _ int) bool { return lent > 0 })
	go release()
	workstation.Close()
	l.awaitLoans("all pages came back", gateway, allFree)
}

func TestNothingIsLentToTheLastRelease(t *testing.T) {
	l := newLender(t)
	l.read(l.gateway("g1", cluster.Release{Oldest: cluster.OldestLevel - 1, Newest: cluster.OldestLevel}), 8, func(int) {}).Wait()
	if lent, _ := l.Loans(); lent > 0 || slices.ContainsFunc(l.Unlent(), wasUsed) {
		t.Error("pages were lent, though it never says what it has read")
	}
}
