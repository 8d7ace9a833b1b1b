package snapshots

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// family is a volume and its descendants, with what each of their exports must read.
type family struct {
	*sim.Story
	volumes []string
	images  map[string][]byte
	// snapshots has each volume's exports, oldest first, and parents has each clone's.
	snapshots map[string][]string
	parents   map[string]string
	names     int
}

func newFamily(s *sim.Story) *family {
	return &family{Story: s, volumes: []string{"v"}, images: map[string][]byte{"v": make([]byte, s.Volume().Size)},
		snapshots: map[string][]string{}, parents: map[string]string{}}
}

func (f *family) newName(prefix string) string {
	f.names++
	return fmt.Sprint(prefix, f.names)
}

// use opens an export as a new client. Every third goes through an attach.
func (f *family) use(export string, do func(*nbdclient.Client)) {
	f.Helper()
	tag := f.newName("t")
	dial := f.Dial("w1", fmt.Sprint("g", 1+f.names%2))
	if f.names%3 == 0 {
		ctx, detach := context.WithCancel(f.Context())
		defer detach()
		var err error
		dial, err = f.Attach(ctx, fmt.Sprint("w", 100+f.names), export)
		f.Must(err)
	}
	c, err := f.OpenExport(dial, export+"/"+tag)
	f.Must(err)
	do(c)
	c.Disconnect(f.Context())
	f.Await("the goodbye", func() bool {
		v, err := f.Admin().Volume(f.Context(), refOf(export).Volume)
		return err == nil && v.Owner == nil
	})
}

func (f *family) edit(volume string, changes ...change) {
	f.Helper()
	f.use(volume, func(c *nbdclient.Client) { (&editor{f.Story, c, f.images[volume]}).edit(changes...) })
}

// check reads an export whole, and then in parts that are not whole blocks. No block with data may be mapped as a hole.
func (f *family) check(export string) {
	f.Helper()
	want := f.images[export]
	f.use(export, func(c *nbdclient.Client) {
		f.Helper()
		size := int64(len(want))
		for _, step := range []int64{size, 50_001} {
			for at := int64(0); at < size; at += 3 * step {
				got := make([]byte, min(step, size-at))
				f.Must(c.Read(got, at))
				if !bytes.Equal(got, want[at:][:len(got)]) {
					f.Fatalf("%s is wrong in the %d bytes at %d", export, len(got), at)
				}
			}
		}
		for at := int64(0); at < size; {
			extents, err := c.Status(at, size-at)
			f.Must(err)
			for _, e := range extents {
				if e.Hole && bytes.Count(want[at:][:e.Length], []byte{0}) != int(e.Length) {
					f.Fatalf("%s has data in the hole at %d", export, at)
				}
				at += e.Length
			}
		}
	})
}

func (f *family) checkAll() {
	f.Helper()
	for _, volume := range f.volumes {
		for _, export := range append([]string{volume}, f.snapshots[volume]...) {
			f.check(export)
		}
	}
}

// insist repeats a command that a fault has put off.
func (f *family) insist(command func() error) {
	f.Helper()
	err := command()
	for try := 0; try < 20 && err != nil && strings.Contains(err.Error(), "causeway status"); try++ {
		time.Sleep(500 * time.Millisecond)
		err = command()
	}
	f.Must(err)
}

func refOf(export string) admin.SnapshotRef {
	volume, name, _ := cluster.SplitExport(export)
	return admin.SnapshotRef{Volume: volume, Name: name}
}

func (f *family) snapshot(volume string) (export string) {
	f.Helper()
	name := f.newName("s")
	f.insist(func() error {
		_, err := f.Admin().CreateSnapshot(f.Context(), admin.NewSnapshot{Volume: volume, Name: name})
		return err
	})
	export = cluster.SnapshotExport(volume, name)
	f.images[export], f.snapshots[volume] = slices.Clone(f.images[volume]), append(f.snapshots[volume], export)
	return export
}

func (f *family) tryClone(export string) (name string, err error) {
	name, ref := f.newName("c"), refOf(export)
	_, err = f.Admin().CloneVolume(f.Context(), admin.NewClone{Volume: ref.Volume, Snapshot: ref.Name, Name: name})
	if err == nil {
		f.volumes, f.images[name], f.parents[name] = append(f.volumes, name), slices.Clone(f.images[export]), export
	}
	return name, err
}

func (f *family) clone(export string) string {
	f.Helper()
	name, err := f.tryClone(export)
	f.Must(err)
	return name
}

func (f *family) tryFlatten(volume string) error {
	_, err := f.Admin().FlattenVolume(f.Context(), volume, func(admin.Flattening) {})
	if err == nil {
		delete(f.parents, volume)
	}
	return err
}

func (f *family) tryDelete(export string) error {
	ref := refOf(export)
	_, err := f.Admin().DeleteSnapshot(f.Context(), ref)
	if err == nil {
		f.snapshots[ref.Volume] = slices.DeleteFunc(f.snapshots[ref.Volume], func(other string) bool { return other == export })
	}
	return err
}

func (f *family) tryRollBack(export string) error {
	ref := refOf(export)
	_, err := f.Admin().RollBackVolume(f.Context(), admin.Rollback{SnapshotRef: ref})
	if err == nil {
		f.snapshots[ref.Volume] = f.snapshots[ref.Volume][:1+slices.Index(f.snapshots[ref.Volume], export)]
		clear(f.images[ref.Volume])
		copy(f.images[ref.Volume], f.images[export])
	}
	return err
}

func (f *family) isCloned(export string) bool {
	return slices.ContainsFunc(f.volumes, func(volume string) bool { return f.parents[volume] == export })
}

func (f *family) ancestors(volume string) int {
	if f.parents[volume] == "" {
		return 0
	}
	return 1 + f.ancestors(refOf(f.parents[volume]).Volume)
}

// unless expects a refusal if there is a reason for one.
func (f *family) unless(refused bool, words string, command func() error) {
	f.Helper()
	f.insist(func() error {
		switch err := command(); {
		case refused && err == nil:
			return errors.New("the command was not refused")
		case refused && strings.Contains(err.Error(), words):
			return nil
		default:
			return err
		}
	})
}

func (f *family) randomStep(dice *rand.Rand) {
	volume := f.volumes[max(dice.IntN(len(f.volumes)), dice.IntN(len(f.volumes)))]
	var changes []change
	for range dice.IntN(25) {
		if c := randomChange(dice); c.at+c.size <= int64(len(f.images[volume])) {
			changes = append(changes, c)
		}
	}
	f.edit(volume, changes...)
	list := f.snapshots[volume]
	switch kind, at := dice.IntN(12), dice.IntN(max(len(list), 1)); {
	case kind < 3 || len(list) == 0:
		f.snapshot(volume)
	case kind < 5:
		f.unless(f.ancestors(volume) == cluster.MaxAncestors, "the limit", func() error {
			_, err := f.tryClone(list[at])
			return err
		})
	case kind < 7:
		f.unless(f.isCloned(list[at]), "clone", func() error { return f.tryDelete(list[at]) })
	case kind < 9:
		f.unless(slices.ContainsFunc(list[at+1:], f.isCloned), "clone", func() error { return f.tryRollBack(list[at]) })
	case kind < 11:
		var flattening sync.WaitGroup
		flattening.Go(func() { _, _ = f.Admin().FlattenVolume(f.Context(), volume, func(admin.Flattening) {}) }) // repeated below
		slices.Reverse(changes)
		f.edit(volume, append(changes, change{dice.Int64N(2 * sim.MiB), 9000, byte(dice.IntN(2))})...)
		flattening.Wait()
		f.insist(func() error { return f.tryFlatten(volume) })
	default:
		_, err := f.Admin().ResizeVolume(f.Context(), volume, volumeSize)
		f.Must(err)
		f.images[volume] = append(f.images[volume], make([]byte, volumeSize-len(f.images[volume]))...)
	}
	f.check(volume)
}

// failOne stops a server within the next moments, and returns once its copies are current again.
func (f *family) failOne(dice *rand.Rand, meanwhile func()) {
	servers := f.Named("s")
	victim, after, wiped := servers[dice.IntN(len(servers))], time.Duration(dice.IntN(40_000))*time.Microsecond, dice.IntN(4) == 0
	var failing sync.WaitGroup
	var err error
	failing.Go(func() {
		time.Sleep(after)
		err = f.Stop(victim, true)
		time.Sleep(time.Second)
		if wiped {
			err = errors.Join(err, f.Wipe(victim))
		}
		err = errors.Join(err, f.Start(victim))
	})
	defer failing.Wait()
	meanwhile()
	failing.Wait()
	f.Must(err)
	f.Whole()
}

// TestEveryMemberOfAFamilyReadsRightly snapshots, clones, grows, flattens and rolls back at random, while servers crash and lose their disks.
func TestEveryMemberOfAFamilyReadsRightly(t *testing.T) {
	t.Parallel()
	striped := admin.NewVolume{Size: 3*sim.MiB + 512, UnitSize: 2 * sim.MiB}
	striped.Stripe, striped.StripeWidth = sim.MiB, 2
	story := func(seed uint64) func(*sim.Story) {
		return func(s *sim.Story) {
			f, dice := newFamily(s), rand.New(rand.NewPCG(seed, 2))
			f.edit("v", change{sim.MiB / 2, 2 * sim.MiB, 'a'})
			f.clone(f.snapshot("v"))
			for range 6 {
				f.failOne(dice, func() {
					for range 5 {
						f.randomStep(dice)
					}
				})
			}
			f.checkAll()
		}
	}
	for seed := range *seeds {
		t.Run(fmt.Sprint("two copies/", seed), func(t *testing.T) { sim.Tell(t, striped, story(2*seed)) })
		t.Run(fmt.Sprint("three copies/", seed), func(t *testing.T) { sim.TellOfThree(t, sim.FourRacks, twoUnits, story(2*seed+1)) })
	}
}
