package link_test

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

const bayMemory = 64 << 20

// machine is a process with bays, whose servers echo KindIO.
type machine struct {
	*link.Node
	bays map[cluster.Bay]*link.Node
}

func (f *fleet) startMachine(name string, bays ...cluster.Bay) *machine {
	id := cluster.Identity{Name: name, Role: cluster.Server}
	m := &machine{bays: map[cluster.Bay]*link.Node{}}
	m.Node = link.New(link.Config{Self: id, Network: f.Host(name), Security: simnet.Security{Identity: id}, Memory: bayMemory, Bays: true})
	f.t.Cleanup(m.Close)
	m.Serve(f.Host(name).Listen(name + ":1"))
	f.nodes[name] = m.Node
	for _, bay := range bays {
		m.open(bay).Handle(wire.KindIO, echo)
		server := cluster.Identity{Name: bay.In(name), Role: cluster.Server}
		f.addresses = append(f.addresses, cluster.Address{Identity: server, Rack: name, Addr: name + ":1"})
	}
	for _, n := range f.nodes {
		n.Learn(f.addresses...)
	}
	return m
}

func (m *machine) open(bay cluster.Bay) *link.Node {
	m.bays[bay] = m.OpenBay(bay, bayMemory)
	return m.bays[bay]
}

// arrivals records the numbers of the calls that a handler was given.
type arrivals struct {
	mu       sync.Mutex
	numbers  []uint64
	requests []*link.Request
}

func (a *arrivals) keep(r *link.Request) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.numbers, a.requests = append(a.numbers, binary.BigEndian.Uint64(r.Header)), append(a.requests, r)
}

func (a *arrivals) take() (numbers []uint64, requests []*link.Request) {
	a.mu.Lock()
	defer a.mu.Unlock()
	numbers, requests, a.numbers, a.requests = a.numbers, a.requests, nil, nil
	return numbers, requests
}

func callNumbered(p *link.Peer, count, size int) (answered *atomic.Int64) {
	answered = new(atomic.Int64)
	body := buf.Buf{B: make([]byte, size)}
	for i := range uint64(count) {
		p.Call(wire.KindIO, binary.BigEndian.AppendUint64(nil, i), body, func(wire.Code, []byte, buf.Buf) { answered.Add(1) })
	}
	return answered
}

func wantInOrder(t *testing.T, numbers []uint64, count int) {
	t.Helper()
	if len(numbers) != count || !slices.IsSorted(numbers) || len(slices.Compact(slices.Clone(numbers))) != count {
		t.Fatalf("want %d calls in order, and got %d: %v", count, len(numbers), numbers)
	}
}

func TestBaysShareOneConnectionAndKeepTheirNames(t *testing.T) {
	simulate(t, 1, 1, func(t *testing.T, f *fleet) {
		a, b := f.startMachine("a", 1, 2, 200), f.startMachine("b", 1, 2)
		nodes := map[string]*link.Node{"a:1": a.bays[1], "a:200": a.bays[200], "b:1": b.bays[1], "b:2": b.bays[2], "s1": f.nodes["s1"]}
		for name, n := range nodes {
			link.Answer(n, wire.KindClose, func(_ context.Context, from cluster.Identity, _ struct{}) (string, wire.Code) {
				return from.Name + " to " + name, wire.OK
			})
		}
		for from, n := range nodes {
			for to := range nodes {
				if to == from {
					continue
				}
				got, err := link.Ask[struct{}, string](t.Context(), n.Peer(to, link.Main), wire.KindClose, struct{}{})
				if want := from + " to " + to; got != want || err != nil {
					t.Errorf("a call from %s went from %s: %v", want, got, err)
				}
			}
		}
		if got := f.handshakes(); got != 8 {
			t.Errorf("%d handshakes, want one for each direction between three processes, and one within each machine", got)
		}
	})
}

func TestAFullBayHoldsUpNoOther(t *testing.T) {
	for name, size := range map[string]struct{ body, reply, calls int }{
		"writes": {body: 1 << 20, calls: 200}, "reads": {reply: 1 << 20, calls: 30_000}, "small": {calls: 40_000},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, 0, func(t *testing.T, f *fleet) {
				m := f.startMachine("a", 1, 2)
				var hung arrivals
				m.bays[1].Handle(wire.KindIO, hung.keep)
				m.bays[1].SizeReplies(wire.KindIO, func([]byte) int { return size.reply })
				other := drive(t, f.peer("g1", "a:2"), ms, 4096)
				time.Sleep(100 * ms)
				before := f.nodes["g1"].Stats().BytesSent
				answered := callNumbered(f.peer("g1", "a:1"), size.calls, size.body)
				time.Sleep(2 * time.Second)
				other.stop()
				if other.longest > 10*ms || other.made-other.answered > 1 {
					t.Errorf("the other bay's calls waited up to %v, and %d still do", other.longest, other.made-other.answered)
				}
				if sent := f.nodes["g1"].Stats().BytesSent - before - other.made*4096; sent > bayMemory/4 {
					t.Errorf("the full bay was sent %d bytes", sent)
				}
				if p := f.peer("g1", "a:1"); p.Silent() > 0 || p.Cell() != cluster.Up {
					t.Errorf("the full bay is silent for %v, on a link that is %v", p.Silent(), p.Cell())
				}

				var all []uint64
				for rounds := 0; answered.Load() < int64(size.calls) && rounds < size.calls; rounds++ {
					numbers, requests := hung.take()
					if rounds == 0 && (len(numbers) == size.calls || len(numbers)*(size.body+size.reply) > bayMemory/4) {
						t.Errorf("the full bay had started %d calls", len(numbers))
					}
					all = append(all, numbers...)
					for _, r := range requests {
						r.Reply(wire.OK, nil, buf.Buf{})
					}
					time.Sleep(ms)
				}
				wantInOrder(t, all, size.calls)
			})
		})
	}
}

func TestAVacantBayLooksLikeAProcessThatHasEnded(t *testing.T) {
	simulate(t, 1, 0, func(t *testing.T, f *fleet) {
		m, g := f.startMachine("a", 1, 2), f.nodes["g1"]
		suspects := make(chan string, 10)
		g.OnSuspect(func(name string) { suspects <- name })
		ended, other := f.peer("g1", "a:1"), f.peer("g1", "a:2")
		beside := drive(t, other, ms, 0)
		if !ended.Reach(t.Context()) {
			t.Fatal("the server does not answer")
		}
		first := ended.Process()

		m.bays[1].Close()
		time.Sleep(10 * ms)
		answered, next := callNumbered(ended, 1, 0), ended.NextAnswer()
		soon, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if ended.Reach(soon) || ended.Listens(t.Context()) || !ended.Refuses(t.Context()) || ended.Cell() != cluster.Cut ||
			ended.Silent() < 900*ms || !ended.Evidence().Suspect() || ended.Answered() < time.Second || len(next) > 0 {
			t.Errorf("the vacant bay is %v, with %+v", ended.Cell(), ended.Evidence())
		}
		if len(suspects) != 1 || <-suspects != "a:1" || other.Cell() != cluster.Up || other.Silent() > 0 {
			t.Errorf("the other bay is %v, and %d more are suspect", other.Cell(), len(suspects))
		}

		m.open(1).Handle(wire.KindIO, echo)
		<-next
		time.Sleep(10 * ms)
		if answered.Load() != 1 || ended.Cell() != cluster.Up || ended.Owes() || ended.Process() == first {
			t.Errorf("the new server gave %d answers, and is %v with %+v", answered.Load(), ended.Cell(), ended.Evidence())
		}
		if beside.stop(); beside.longest > 10*ms || f.handshakes() != 1 {
			t.Errorf("the other bay's calls waited up to %v, over %d handshakes", beside.longest, f.handshakes())
		}
	})
}

func TestABaysNextServerGetsTheUnansweredCallsInOrder(t *testing.T) {
	for name, detour := range map[string]bool{"direct": false, "on a detour": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 2, 3, func(t *testing.T, f *fleet) {
				m := f.startMachine("a", 1, 2)
				m.Monitor(f.gateways)
				f.servers = append(f.servers, "a:1")
				f.nodes["a:1"] = m.bays[1]
				f.linkUp()
				if detour {
					f.cut("g1", "a")
				}
				var old, next arrivals
				m.bays[1].Handle(wire.KindIO, old.keep)
				const calls = 100
				p := f.peer("g1", "a:1")
				answered := callNumbered(p, calls, 256<<10)
				time.Sleep(time.Second)

				m.bays[1].Close()
				m.open(1).Handle(wire.KindIO, func(r *link.Request) {
					next.keep(r)
					r.Reply(wire.OK, nil, buf.Buf{})
				})
				p.Call(wire.KindIO, binary.BigEndian.AppendUint64(nil, calls), buf.Buf{}, nil) // before the news has come
				_, kept := old.take()
				for _, r := range kept {
					r.Reply(wire.OK, nil, buf.Buf{})
				}
				time.Sleep(time.Second)
				numbers, _ := next.take()
				wantInOrder(t, numbers, calls+1)
				if len(kept) == 0 || answered.Load() != calls || f.nodes["g1"].Stats().Detoured > 0 != detour {
					t.Errorf("the first server had %d calls, and %d were answered: %+v", len(kept), answered.Load(), f.nodes["g1"].Stats())
				}
			})
		})
	}
}

func TestAServerThatLeavesItsBaySendsNothingMore(t *testing.T) {
	simulate(t, 0, 1, func(t *testing.T, f *fleet) {
		m := f.startMachine("a", 1, 2)
		var got arrivals
		f.nodes["s1"].Handle(wire.KindApply, got.keep)
		f.cut("a", "s1")
		call := func(from cluster.Bay) {
			m.bays[from].Peer("s1", link.Main).Call(wire.KindApply, make([]byte, 8), buf.Buf{}, nil)
		}
		call(1)
		call(2)
		m.bays[1].Close()
		call(1)
		f.HealAll()
		time.Sleep(5 * time.Second)
		if _, requests := got.take(); len(requests) != 1 || requests[0].From.Name != "a:2" {
			t.Errorf("%d calls arrived, want only the other bay's", len(requests))
		}
	})
}

func TestAProcessWithBaysLinksToNoEarlierRelease(t *testing.T) {
	simulate(t, 0, 0, func(t *testing.T, f *fleet) {
		f.startMachine("a", 1)
		id := cluster.Identity{Name: "g1", Role: cluster.Gateway}
		old := link.New(link.Config{Self: id, Network: f.Host("g1"), Security: simnet.Security{Identity: id},
			Release: cluster.Release{Oldest: cluster.BaysLevel - 2, Newest: cluster.BaysLevel - 1}})
		defer old.Close()
		old.Learn(f.addresses...)
		soon, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if old.Peer("a", link.Main).Reach(soon) {
			t.Error("it was reached")
		}
	})
}

func TestAMachineIsNotAvoidedForABayThatWasRemoved(t *testing.T) {
	simulate(t, 2, 1, func(t *testing.T, f *fleet) {
		f.startMachine("a", 1, 2)
		f.linkUp()
		drive(t, f.peer("g1", "a:1"), ms, 512)
		expectDetours := func(want int) {
			t.Helper()
			time.Sleep(3 * time.Second)
			if got := f.nodes["g1"].Stats().Detoured; got != want {
				t.Fatalf("%d peers on a detour, want %d", got, want)
			}
		}
		f.peer("g1", "a:2").Avoid(true)
		expectDetours(1)
		f.nodes["g1"].Forget("a:2")
		expectDetours(0)
	})
}
