package placement

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// namesTrial passes three names among volumes at random, and knows what each client has cached.
type namesTrial struct {
	*fixture
	random *rand.Rand
	backup []byte
	writes map[cluster.VolumeID]int
	caches []*namedCache
	steps  []string
}

// namedCache is a client that had a writable export, and has seen so many writes of its volume.
type namedCache struct {
	tag, name string
	guest     bool
	volume    cluster.VolumeID
	seen      int
}

func (n *namesTrial) anyName() string { return []string{"v", "w", "x"}[n.random.IntN(3)] }

func (n *namesTrial) try(c Command, step ...any) {
	if n.Apply(n.placed(c)).Err == nil {
		n.steps = append(n.steps, fmt.Sprintln(step...))
	}
}

// visit opens a name, may write, and disconnects cleanly. It reports whether the export was writable.
func (n *namesTrial) visit(c *namedCache, name string, write bool) bool {
	v := n.VolumeNamed(name)
	if v == nil {
		return false
	}
	w := n.client(c.tag).Writer
	if c.guest {
		w.Start = w.Token
	}
	a := n.must(Command{Register: &wire.Register{Volume: v.ID, Plain: true, Guest: c.guest, Writer: w}}).Registered
	if a.Refusal != 0 {
		return false
	}
	n.steps = append(n.steps, fmt.Sprintf("%+v opens %s (%d), writes: %v\n", *c, name, v.ID, write))
	upToDate := c.volume == 0 || c.volume == v.ID && c.seen == n.writes[v.ID]
	if !upToDate {
		n.t.Fatalf("an old cache got a writable export:\n%s", strings.Join(n.steps, ""))
	}
	w.Generation = a.Generation
	if write || c.guest {
		n.expect("a write", n.must(Command{Owns: []wire.Own{{Volume: v.ID, Writer: w}}}).Ownings[0].Refusal, 0)
		n.writes[v.ID]++
	}
	n.must(Command{Leave: &wire.Leave{Volume: v.ID, Name: name, Identity: w.Identity, Token: w.Token, Generation: w.Generation, Orderly: true, Drained: true}})
	c.name, c.volume, c.seen = name, v.ID, n.writes[v.ID]
	return true
}

func (n *namesTrial) restoreAll() {
	d := n.disks()
	for _, v := range n.p.Volumes {
		u := v.Records[0]
		for _, server := range n.Names([]cluster.NodeID{u.Primary, u.Secondary}) {
			if n.writes[v.ID] > 0 {
				d.write(server, u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
			}
		}
	}
	n.restore(n.backup, d)
	n.must(n.start("g1", ""))
	n.steps = append(n.steps, "restore\n")
}

func (n *namesTrial) step() {
	a, b := n.anyName(), n.anyName()
	switch kind := n.random.IntN(16); {
	case kind < 2:
		n.try(create(a, 1), "create", a)
	case kind < 3:
		n.try(trash(a), "delete", a)
	case kind < 5:
		n.try(Command{Undelete: &Undelete{Name: a, As: b}}, "undelete", a, "as", b)
	case kind < 7 && n.VolumeNamed(a) != nil:
		n.try(Command{RenameVolume: &RenameVolume{Name: a, To: b, ID: n.VolumeNamed(a).ID}}, "rename", a, b)
	case kind == 7:
		n.backup, n.steps = n.Snapshot(), append(n.steps, "back up\n")
	case kind == 8:
		n.restoreAll()
	case kind < 12 || len(n.caches) == 0:
		c := &namedCache{tag: fmt.Sprint("/", len(n.caches)), guest: n.random.IntN(3) == 0}
		if n.visit(c, a, n.random.IntN(3) > 0) {
			n.caches = append(n.caches, c)
		}
	default:
		c := n.caches[n.random.IntN(len(n.caches))]
		n.visit(c, []string{c.name, n.volumes[c.volume].Name}[n.random.IntN(2)], n.random.IntN(3) > 0)
	}
}

func TestNoOldCacheWritesHoweverNamesPassOn(t *testing.T) {
	for seed := range uint64(500) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f := withVolume(t, false, 1)
			n := &namesTrial{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), backup: f.Snapshot(), writes: map[cluster.VolumeID]int{}}
			for range 40 {
				n.step()
			}
		})
	}
}
