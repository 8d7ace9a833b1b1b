package seal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// exchange has each process write to the other once, and reports whether both went on.
func exchange(a, b *Keyring) bool { return tell(a, b) && tell(b, a) }

// tell makes one write, on a connection of its own.
func tell(from, to *Keyring) bool {
	ours, theirs := contact(from, to).Next(new(Mark), nil)
	contact(to, from).Keep(ours, 0)
	return !slices.ContainsFunc(theirs, func(shown Count) bool { return !contact(to, from).Check(shown) })
}

func contact(k, other *Keyring) *Contact { return k.Contact(other.self, string(other.process[:])) }

func healthy(t *testing.T, name string) *Keyring {
	return NewKeyring(name, func(peer string) { t.Errorf("%s stopped %s", peer, name) })
}

func TestNoAmountOfSendingHidesASnapshot(t *testing.T) {
	sizes := []int{1, 2, countWindow - 1, countWindow, countWindow + 1, 5 * countWindow}
	for _, before := range append(sizes, 0) {
		for _, forgotten := range sizes {
			for _, unheard := range append(sizes, 0) {
				s, g := healthy(t, "s1"), healthy(t, "g1")
				for range before {
					exchange(s, g)
				}
				var witness string
				snapshot := s.Fork(func(peer string) { witness = peer })
				for range forgotten {
					exchange(s, g)
				}
				for range unheard {
					contact(snapshot, g).Next(new(Mark), nil)
				}
				if tell(g, snapshot) || witness != "g1" {
					t.Errorf("it went on after %d exchanges, %d forgotten ones, and %d writes that nobody heard", before, forgotten, unheard)
				}
			}
		}
	}
}

func TestNoHigherCountReplacesTheProofOfASnapshot(t *testing.T) {
	sizes := []int{1, 2, countWindow - 1, countWindow, countWindow + 1, 5 * countWindow}
	for _, forgotten := range sizes {
		for _, heard := range sizes {
			s, g := healthy(t, "s1"), healthy(t, "g1")
			exchange(s, g)
			snapshot := s.Fork(func(string) {})
			for range forgotten {
				exchange(s, g)
			}
			for range heard {
				tell(snapshot, g)
			}
			greeted := contact(snapshot, g).Check(contact(g, snapshot).Theirs())
			for range heard {
				contact(snapshot, g).Next(new(Mark), nil)
			}
			if greeted && tell(g, snapshot) {
				t.Errorf("it went on after %d forgotten exchanges, and %d writes that were heard", forgotten, heard)
			}
			if kept := len(contact(g, s).theirs); kept > countWindow {
				t.Errorf("%d counts are kept", kept)
			}
		}
	}
}

func TestAConnectionShowsEachOtherConnectionsLastCountOnce(t *testing.T) {
	s, g := healthy(t, "s1"), healthy(t, "g1")
	var last [2]uint64
	for i := range 10 {
		ours, _ := contact(s, g).Next(new(Mark), nil)
		contact(g, s).Keep(ours, last[i%2])
		last[i%2] = ours.Brief()
	}
	var shown Mark
	for _, want := range []int{2, 1} {
		_, theirs := contact(g, s).Next(&shown, nil)
		if len(theirs) != want || theirs[0].Brief() != last[2-want] {
			t.Errorf("it showed %x, want the last %d of %x", theirs, want, last)
		}
	}
}

func TestNoPeerCanStopAHealthyProcess(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	s, earlier := healthy(t, "s1"), healthy(t, "s1")
	var issued []Count // to any peer, by this process or an earlier one
	for step := range 200_000 {
		peer, process := fmt.Sprint("w", random.IntN(3)), fmt.Sprint(random.IntN(2*maxProcesses))
		if step%100 != 0 {
			process = "0"
		}
		ours, _ := s.Contact(peer, process).Next(new(Mark), nil)
		stale, _ := earlier.Contact(peer, "0").Next(new(Mark), nil)
		earlier.Contact(peer, "0").Check(stale)
		issued = append(issued, ours, stale)
		shown := issued[len(issued)-1-random.IntN(min(len(issued), 1<<random.IntN(12)))]
		if random.IntN(2) == 0 {
			shown[random.IntN(CountSize)] ^= 1 << random.IntN(8)
		}
		s.Contact(peer, process).Keep(shown, 0)
		if !s.Contact(peer, process).Check(shown) {
			t.FailNow()
		}
	}
}

func TestOneCredentialCannotMakeAGatewayForgetAnother(t *testing.T) {
	w, g := healthy(t, "w1"), healthy(t, "g1")
	snapshot := w.Fork(func(string) {})
	exchange(w, g)
	for i := range 3 * maxProcesses {
		g.Contact("w2", fmt.Sprint(i))
	}
	if kept := len(g.counters["w2"].contacts); kept > maxProcesses {
		t.Errorf("it keeps %d processes of one name", kept)
	}
	if tell(g, snapshot) {
		t.Error("it forgot")
	}
}

func TestAStreamThatIsOpenedInBothHistoriesHasOtherKeys(t *testing.T) {
	g, s := healthy(t, "g1"), healthy(t, "s1")
	gs, sg := meet(t, g, s)
	oldG, oldS := g.Fork(nil), s.Fork(nil)
	opener, acceptor := streamKeys(t, gs, sg)
	oldOpener, oldAcceptor := streamKeys(t, oldG.With("s1"), oldS.With("g1"))
	for _, keys := range [][2]Keys{{opener, oldOpener}, {acceptor, oldAcceptor}} {
		first, second := records(keys[0], "the same words")[0], records(keys[1], "the same words")[0]
		if bytes.HasSuffix(first, second[len(second)-Overhead:]) {
			t.Error("a key and nonce were used twice")
		}
	}
}

// BenchmarkCounts times what one write to a connection costs its two ends together.
func BenchmarkCounts(b *testing.B) {
	s, g := NewKeyring("s1", nil), NewKeyring("g1", nil)
	from, to := contact(s, g), contact(g, s)
	var shown [2]Mark
	var last [2]uint64
	var space [1]Count
	for end := 0; b.Loop(); end = 1 - end {
		ours, theirs := from.Next(&shown[end], space[:])
		to.Check(theirs[0])
		to.Keep(ours, last[end])
		from, to, last[end] = to, from, ours.Brief()
	}
}
