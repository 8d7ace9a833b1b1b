package carry

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
)

func TestAnEchoSaysWhetherTheEndsArePaired(t *testing.T) {
	m := newMesh(t, "a", "r", "q", "b")
	probe := func(want string, relays ...string) {
		t.Helper()
		m.nodes["a"].Probe("b", relays, 1, 7, false, probeSize)
		if crossed := m.settle(); crossed != 2*(len(relays)+1) {
			t.Errorf("%d frames crossed a link", crossed)
		}
		m.expectEvents("a", want)
	}
	probe("echo b 1 7 false", "r")
	m.pair("a", "b")
	probe("echo b 1 7 true")
	probe("echo b 1 7 true", "r", "q")
	m.nodes["b"].restart()
	probe("echo b 1 7 false", "r")
	m.pair("a", "b")
	m.nodes["a"].restart()
	probe("echo b 1 7 false", "r")
}

func TestAShyRelayPassesOnlyWhatInsists(t *testing.T) {
	m := newMesh(t, "a", "r", "q", "b")
	m.nodes["q"].shy = true
	a, relays := m.nodes["a"], []string{"r", "q"}
	a.Probe("b", relays, 0, 1, false, probeSize)
	a.Probe("b", relays, 0, 2, true, probeSize)
	m.settle()
	a.Query("b", relays, []byte("who?"))
	m.settle()
	m.expectEvents("a", "echo b 0 2 false", "answer b [r q] b to a: who?")
}

func TestAPathThatCannotBeFollowedIsRefused(t *testing.T) {
	m := newMesh(t, "a", "r", "q", "b")
	a := m.nodes["a"]
	for _, relays := range [][]string{{"unknown"}, {"r", ""}, {"r", strings.Repeat("x", 256)}, slices.Repeat([]string{"r"}, 254)} {
		if a.Probe("b", relays, 0, 1, true, probeSize) || a.Query("b", relays, nil) || a.Open("b", relays, 0, nil) != nil {
			t.Errorf("sent along %q", relays)
		}
	}
	if a.Query("b", nil, make([]byte, MaxBody+1)) {
		t.Error("sent a query that is too large")
	}
	a.Probe("b", []string{"r", "q", "r", "q"}, 0, 1, true, probeSize)
	if crossed := m.settle(); crossed != 1 {
		t.Errorf("a probe that goes round in circles crossed %d links", crossed)
	}
}

func TestAStreamCarriesAnyAmountBothWays(t *testing.T) {
	m := newMesh(t, "a", "r", "q", "b")
	a, b := m.connect("a", "r", "q", "b")
	data := make([]byte, 3*Window)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	rng := rand.New(rand.NewPCG(1, 2))
	var sent [2]int
	var got [2]strings.Builder
	for round := 0; got[0].Len() < len(data) || got[1].Len() < len(data); round++ {
		if round > 1e6 {
			t.Fatalf("stuck after %d and %d bytes", got[0].Len(), got[1].Len())
		}
		i := rng.IntN(2)
		switch s := []*Stream{a, b}[i]; rng.IntN(20) {
		case 0:
			got[i].WriteString(read(s))
		case 1:
			m.settle()
		default:
			rest := data[sent[i]:]
			sent[i] += s.TryWrite(rest[:min(len(rest), rng.IntN(1<<rng.IntN(20)))])
		}
	}
	if got[0].String() != string(data) || got[1].String() != string(data) {
		t.Error("the bytes changed")
	}
	_ = a.Close()
	if m.settle(); !ended(b) || len(m.nodes["a"].streams.open)+len(m.nodes["b"].streams.open) > 0 {
		t.Error("the stream outlasted its end")
	}
}

func TestAWriterWaitsForItsReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMesh(t, "a", "r", "b")
		a, b := m.connect("a", "r", "b")
		_ = a.SetWriteDeadline(time.Now().Add(time.Second))
		n, err := a.Write(make([]byte, 2*Window))
		if m.settle(); !errors.Is(err, os.ErrDeadlineExceeded) || n > Window || n < Window/2 || a.TryWrite(make([]byte, MaxBody)) > 0 {
			t.Fatalf("wrote %d bytes, with %v", n, err)
		}
		if got := len(read(b)); got != n {
			t.Fatalf("read %d of %d bytes", got, n)
		}
		if m.settle(); a.TryWrite([]byte("more")) != 4 {
			t.Error("the window stayed shut")
		}
	})
}

func TestASenderThatIgnoresTheWindowIsCutOff(t *testing.T) {
	for _, size := range []int{1, MaxBody} {
		m := newMesh(t, "a", "r", "b")
		a, b := m.connect("a", "r", "b")
		for held := 0; !ended(b); held += max(size, 4<<10) { // the least that a buffer takes
			if held > Window {
				t.Fatalf("the receiver holds %d bytes in frames of %d", held, size)
			}
			a.credited = a.sent
			a.TryWrite(make([]byte, size))
			m.settle()
		}
	}
}

func TestALostOrRepeatedFrameEndsAStream(t *testing.T) {
	for _, copies := range []int{0, 2} {
		m := newMesh(t, "a", "r", "b")
		a, b := m.connect("a", "r", "b")
		m.meddle = func(_ *link, f Frame) []Frame {
			m.meddle = nil
			return slices.Repeat([]Frame{f}, copies)
		}
		a.TryWrite([]byte("one"))
		a.TryWrite([]byte("two"))
		if m.settle(); !ended(a) || !ended(b) || read(b) != "" {
			t.Errorf("with %d copies of a frame, the stream went on", copies)
		}
	}
}

func TestAStreamThatCannotGoOnIsReset(t *testing.T) {
	for name, fault := range map[string]func(*mesh){
		"its own link ends":      func(m *mesh) { m.nodes["a"].links["r"].end() },
		"a relay loses its link": func(m *mesh) { m.nodes["q"].links["b"].end() },
		"the far end restarts":   func(m *mesh) { m.nodes["b"].restart() },
	} {
		synctest.Test(t, func(t *testing.T) {
			m := newMesh(t, "a", "r", "q", "b")
			a, _ := m.connect("a", "r", "q", "b")
			fault(m)
			synctest.Wait()
			a.TryWrite([]byte("anybody?"))
			if m.settle(); !ended(a) {
				t.Errorf("%s: the stream goes on", name)
			}
		})
	}
}

func TestARelayMayRestartUnderAStream(t *testing.T) {
	m := newMesh(t, "a", "r", "b")
	a, b := m.connect("a", "r", "b")
	m.nodes["r"].restart()
	a.TryWrite([]byte("still here"))
	if m.settle(); read(b) != "still here" {
		t.Error("the relay kept state")
	}
}

// recorded returns the frames that reach b while a stream opens.
func recorded(m *mesh) (a, b *Stream, frames []Frame) {
	m.meddle = func(l *link, f Frame) []Frame {
		if l.to == "b" && f.Kind == Out {
			frames = append(frames, f)
		}
		return []Frame{f}
	}
	a, b = m.connect("a", "r", "b")
	m.meddle = nil
	return a, b, frames
}

func TestAStreamOpensOnce(t *testing.T) {
	m := newMesh(t, "a", "r", "b")
	a, _, frames := recorded(m)
	_ = a.Close()
	m.settle()
	m.deliver("r", "b", frames[0])
	frames[0].ID++
	m.deliver("r", "b", frames[0])
	if len(m.nodes["b"].accepted) != 1 {
		t.Error("a stream was opened again")
	}
}

func TestANodeOffThePathCannotTouchAStream(t *testing.T) {
	m := newMesh(t, "a", "r", "x", "b")
	a, b, frames := recorded(m)
	h, _ := parse(frames[0])
	h.flags, h.proof = flagEnd, nil
	m.deliver("x", "b", h.frame(Out, frames[0].ID, buf.Buf{})) // as if from the relay
	h.path, _ = newPath("a", []string{"x"}, "b")
	m.deliver("x", "b", h.frame(Out, frames[0].ID, buf.Buf{}))
	a.TryWrite([]byte("on we go"))
	if m.settle(); read(b) != "on we go" {
		t.Error("the stream was ended")
	}
}

func TestAPeerKeepsOnlyItsNewestStreams(t *testing.T) {
	m := newMesh(t, "a", "r", "b")
	for range 3 * maxPerPeer {
		m.connect("a", "r", "b")
	}
	for i, s := range m.nodes["b"].accepted {
		if ended(s) != (i < 2*maxPerPeer) {
			t.Errorf("stream %d has ended: %v", i, ended(s))
		}
	}
}

func TestStrangersTakeOnlyTheirRelaysShare(t *testing.T) {
	m := newMesh(t, "a", "r", "q", "b")
	b := m.nodes["b"]
	knock := func(relay string) bool {
		s := m.nodes["a"].Open("b", []string{relay}, 0, nil)
		s.TryWrite([]byte("a handshake"))
		m.settle()
		return !ended(s)
	}
	for range 2 * maxStrangers {
		knock("r")
	}
	if len(b.accepted) != maxStrangers || !knock("q") {
		t.Fatalf("%d streams were accepted", len(b.accepted))
	}
	b.accepted[0].Proven()
	_ = b.accepted[1].Close()
	if got := []bool{knock("r"), knock("r"), knock("r")}; !slices.Equal(got, []bool{true, true, false}) {
		t.Error("a handshake that is over did not make room for just one more")
	}
}

func chunk(id uint64, size int) Frame {
	p, _ := newPath("a", nil, "b")
	return header{at: 1, path: p}.frame(Out, id, buf.Buf{B: make([]byte, size)})
}

func TestStreamsTakeTurnsByBytes(t *testing.T) {
	q := Queue{Pool: new(Pool)}
	for range 16 {
		q.Push(chunk(1, MaxBody))
	}
	for range 100 {
		q.Push(chunk(2, 4<<10))
	}
	q.Push(chunk(3, 1))
	var sent [4]int
	q.Take(6*MaxBody, func(f Frame) { sent[f.ID] += len(f.Body.B) })
	if sent[3] != 1 || sent[2] < sent[1]/4 || sent[1] < sent[2]/4 {
		t.Errorf("the streams sent %v bytes", sent[1:])
	}
}

func TestStuckLinksLeaveRoomForOthers(t *testing.T) {
	pool := new(Pool)
	queues := make([]Queue, 8)
	var held int
	for i := range queues {
		q := &queues[i]
		q.Pool = pool
		frames := 0
		for q.Push(chunk(uint64(frames), MaxBody)) {
			frames++
		}
		if held += frames * MaxBody; frames == 0 || held > poolSize {
			t.Fatalf("link %d took %d frames, and all hold %d bytes", i, frames, held)
		}
	}
	for i := range queues {
		if queues[i].Close(); queues[i].Push(chunk(1, 1)) {
			t.Error("a closed link took a frame")
		}
	}
	if used := pool.used.Load(); used != 0 {
		t.Errorf("%d bytes were not given back", used)
	}
}

func TestProbesCannotCrowdOutAStream(t *testing.T) {
	m := newMesh(t, "a", "r", "b")
	a, b := m.connect("a", "r", "b")
	m.nodes["r"].links["b"].stuck = true
	for id := range uint64(2000) {
		m.nodes["a"].Probe("b", []string{"r"}, 0, id, true, probeSize)
		m.settle()
	}
	if used := m.nodes["r"].pool.used.Load(); used > 2*Window {
		t.Errorf("the relay holds %d bytes of probes", used)
	}
	sent := a.TryWrite(make([]byte, Window))
	m.settle()
	m.nodes["r"].links["b"].stuck = false
	if m.settle(); len(read(b)) != sent {
		t.Error("the stream lost bytes")
	}
}

// FuzzReceive gives each node on a stream's path whatever a neighbour might send. Nothing may
// crash, multiply, leak or open a sealed stream, and a node off the path may not disturb it.
func FuzzReceive(f *testing.F) {
	names := []string{"a", "r", "x", "b"}
	m := newMesh(f, names...)
	m.meddle = func(l *link, frame Frame) []Frame {
		f.Add(uint8(slices.Index(names, l.from)), uint8(slices.Index(names, l.to)), uint8(frame.Kind), true, frame.Header, []byte("body"))
		return []Frame{frame}
	}
	_, b := m.connect("a", "r", "b")
	b.TryWrite([]byte("back"))
	m.nodes["x"].Query("b", []string{"r"}, nil)
	m.nodes["x"].Open("b", nil, 1, nil).TryWrite([]byte("hello"))
	m.settle()
	f.Fuzz(func(t *testing.T, from, to, kind uint8, sameID bool, header, body []byte) {
		m := newMesh(t, names...)
		a, b := m.connect("a", "r", "b")
		frame := Frame{Kind: Kind(kind), Header: header, Body: buf.Buf{B: body}}
		if sameID {
			frame.ID = a.id
		}
		m.deliver(names[from%4], names[to%4], frame)
		if crossed := m.settle(); crossed > 2*len(names) {
			t.Errorf("one frame became %d", crossed)
		}
		a.TryWrite([]byte("more"))
		if m.settle(); names[from%4] == "x" && read(b) != "more" {
			t.Error("a node off the path disturbed the stream")
		}
		for name, n := range m.nodes {
			if slices.ContainsFunc(n.accepted, func(s *Stream) bool { return s != b && s.Pairing != nil }) {
				t.Errorf("%s accepted a sealed stream without a ticket", name)
			}
			if used := n.pool.used.Load(); used != 0 {
				t.Error(fmt.Sprint(name, " still holds ", used, " bytes"))
			}
		}
	})
}

func TestARelayWithNoLinkAnswersABroadcastAndDialsOnlyWhenTold(t *testing.T) {
	m := newMesh(t, "a", "r", "b")
	a, r := m.nodes["a"], m.nodes["r"]
	r.links["b"].end()
	a.Probe("b", []string{"r"}, 0, 1, true, probeSize)
	a.Broadcast("b", []string{"r"}, 0, 2, 0)
	m.settle()
	if !slices.Equal(a.events, []string{"echo b 0 2 false"}) || len(r.events) > 0 {
		t.Fatalf("after a bare probe: a saw %q, and the relay %q", a.events, r.events)
	}
	a.Broadcast("b", []string{"r"}, 0, 3, probeSize)
	m.settle()
	if len(a.events) > 1 || !slices.Equal(r.events, []string{"dial b"}) {
		t.Fatalf("after a full one: a saw %q, and the relay %q", a.events, r.events)
	}
}
