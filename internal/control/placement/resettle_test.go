package placement

import (
	"maps"
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// attached is a writer behind an attach, on a shared volume.
type attached struct {
	f *fixture
	q wire.Register
}

// sharedAtLevel7 returns a cluster whose handshakes know a client only by its identity.
func sharedAtLevel7(t *testing.T) *fixture {
	f := withVolume(t, true, 1)
	f.p.Format = 7
	return f
}

func (f *fixture) riseTo(level cluster.Level) {
	f.t.Helper()
	entry, err := Decode((&Command{}).EncodeAt(level))
	if err != nil {
		f.t.Fatal(err)
	}
	f.Apply(entry)
}

// attachWriter opens a socket, or a plain connection if the identity has a tag.
func (f *fixture) attachWriter(identity string, boot cluster.Nonce, processes ...cluster.Nonce) (*attached, wire.Registered) {
	w := f.client(identity).Writer
	w.Attach = true
	a := &attached{f, wire.Register{Volume: 1, Shared: true, Writer: w, Boot: boot, Plain: cluster.TagOf(identity) != ""}}
	if !a.q.Plain {
		a.q.Writer.Incarnation = w.Token
	}
	return a, a.register(processes...)
}

func (a *attached) register(processes ...cluster.Nonce) wire.Registered {
	q := a.q
	if len(processes) > 0 {
		a.q.Listing++
		q.Processes, q.Listing = processes, a.q.Listing
	}
	answer := a.f.must(Command{Register: &q}).Registered
	if answer.Generation != 0 {
		a.q.Since = answer.Generation
	}
	return answer
}

func (a *attached) isFenced() bool {
	return !slices.ContainsFunc(a.f.Ownership(1).Writers, a.q.Writer.Same)
}

func TestAHandshakeAsksItsHostsSocketsFromLevel7(t *testing.T) {
	f := sharedAtLevel7(t)
	old, _ := f.attachWriter("a", 1)
	elsewhere, _ := f.attachWriter("c", 2)
	f.riseTo(8)
	f.riseTo(9)
	if old.isFenced() || elsewhere.isFenced() {
		t.Error("the upgrade has fenced a host's only socket")
	}
	next, answer := f.attachWriter("b", 1, 'p')
	if len(answer.Earlier) != 1 || !answer.Earlier[0].Same(old.q.Writer) {
		t.Fatalf("the new socket is to ask %+v", answer.Earlier)
	}
	next.q.Fence = []cluster.Generation{old.q.Since} // it gave no answer
	if answer = next.register('p'); !old.isFenced() || answer.Fence < old.q.Since {
		t.Fatalf("the silent socket is not fenced: %+v", answer)
	}
	if !old.register('p').Overtaken {
		t.Error("the old socket may repeat a write that its process has given up")
	}
}

func TestAnUpgradeSettlesTwoSocketsOfOneHostAgain(t *testing.T) {
	for second, shared := range map[cluster.Nonce]bool{'p': true, 'q': false} {
		f := sharedAtLevel7(t)
		a, _ := f.attachWriter("a", 1)
		b, _ := f.attachWriter("b", 1)
		f.riseTo(8)
		if f.riseTo(9); !a.isFenced() || !b.isFenced() {
			t.Fatal("a socket goes on as if no other had its processes")
		}
		first, later := a.register('p'), b.register(second)
		if first.Generation == 0 || later.Generation == 0 || first.Overtaken || later.Overtaken != shared {
			t.Errorf("with a shared process %t, they got %+v and %+v", shared, first, later)
		}
	}
}

func TestAnUpgradeLeavesSocketsAloneThatHaveListedDifferentProcesses(t *testing.T) {
	f := sharedAtLevel7(t)
	f.riseTo(8)
	a, _ := f.attachWriter("a", 1, 'p')
	b, _ := f.attachWriter("b", 1, 'q')
	if f.riseTo(9); a.isFenced() || b.isFenced() {
		t.Error("one is fenced")
	}
}

func TestAnUpgradeLetsOneConnectionOfATagGoOn(t *testing.T) {
	for _, writesFirst := range []int{0, 1} {
		f := sharedAtLevel7(t)
		var both [2]*attached
		both[0], _ = f.attachWriter("a/vm", 0)
		both[1], _ = f.attachWriter("b/vm", 0)
		alone, _ := f.attachWriter("b/other", 0)
		f.riseTo(8)
		if f.riseTo(9); !both[0].isFenced() || !both[1].isFenced() || alone.isFenced() {
			t.Fatalf("the writers are %+v", f.Ownership(1).Writers)
		}
		f.expect("the first to write", both[writesFirst].register().Refusal, 0)
		f.expect("the other", both[1-writesFirst].register().Refusal, wire.Replaced)
	}
}

func TestAnUpgradeFencesTwinsUnlessBothSocketsHaveAnswered(t *testing.T) {
	for answers := range 3 {
		f := sharedAtLevel7(t)
		f.riseTo(8)
		a, _ := f.attachWriter("a", 1, 'p')
		b, _ := f.attachWriter("b", 1, 'p')
		twins := slices.Collect(maps.Keys(f.Twins(1)))
		entry, err := Decode((&Command{AskedTwins: twins[:answers]}).EncodeAt(9))
		if err != nil {
			t.Fatal(err)
		}
		if f.Apply(entry); a.isFenced() != (answers < 2) || b.isFenced() != (answers < 2) {
			t.Errorf("after %d answers the writers are %+v", answers, f.Ownership(1).Writers)
		}
	}
}
