package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
)

// keptSnapshots is how many an archivist lets a volume have before it deletes one.
const keptSnapshots = 4

// archivist takes and deletes one volume's snapshots throughout the faults. To the history, a snapshot is
// a read of the whole volume that begins with its command. From then on it must always read the same.
type archivist struct {
	target Target
	volume *history.Volume
	size   int64
	dials  []load.Dialer
	random *rand.Rand
	images map[string][]byte
	taken  int
}

// archivists are those of a run.
type archivists struct {
	all     []*archivist
	stop    context.CancelFunc
	running errgroup.Group
}

func startArchivists(ctx context.Context, target Target, stations []workstation, cfg Config) *archivists {
	working, stop := context.WithCancel(ctx)
	as := &archivists{stop: stop}
	for i, w := range stations {
		if !cfg.Snapshots || slices.ContainsFunc(as.all, func(a *archivist) bool { return a.volume == w.Volume }) {
			continue
		}
		a := &archivist{target: target, volume: w.Volume, size: cfg.VolumeSize,
			random: rand.New(rand.NewPCG(cfg.Seed, uint64(i))), images: map[string][]byte{}}
		for _, gateway := range target.Fleet().Gateways {
			a.dials = append(a.dials, target.Dial("archivist", gateway))
		}
		as.all = append(as.all, a)
		as.running.Go(func() error { return a.work(working) })
	}
	return as
}

// end stops them, and returns what they saw broken.
func (as *archivists) end() error {
	as.stop()
	return as.running.Wait()
}

// check runs once the cluster is whole. It returns how many snapshots were taken and read.
func (as *archivists) check(ctx context.Context) (taken int, broken error) {
	for _, a := range as.all {
		taken, broken = taken+a.taken, errors.Join(broken, a.check(ctx))
	}
	return taken, broken
}

// work carries on after any failure but a wrong answer.
func (a *archivist) work(ctx context.Context) error {
	for n := 0; wait.Sleep(ctx, time.Duration(a.random.Int64N(int64(3*time.Second)))); n++ {
		a.take(ctx, fmt.Sprint("s", n))
		list, _ := a.target.Admin().Snapshots(ctx, a.volume.Name())
		list = slices.DeleteFunc(list, deleting)
		if len(list) <= keptSnapshots {
			continue
		}
		doomed := list[a.random.IntN(len(list))].Name
		if err := a.compare(ctx, doomed); errors.Is(err, errChanged) {
			return err
		}
		delete(a.images, doomed)
		_, _ = a.target.Admin().DeleteSnapshot(ctx, admin.SnapshotRef{Volume: a.volume.Name(), Name: doomed})
	}
	return nil
}

func deleting(s admin.Snapshot) bool { return s.State == admin.SnapshotDeleting }

func (a *archivist) take(ctx context.Context, name string) {
	var op history.Op
	image := make([]byte, a.size)
	a.volume.Read(&op, image, 0)
	_, err := a.target.Admin().CreateSnapshot(ctx, admin.NewSnapshot{Volume: a.volume.Name(), Name: name})
	if err == nil {
		err = a.read(ctx, name, image)
	}
	if err == nil {
		a.images[name] = slices.Clone(image)
		a.taken++
	}
	op.End(err)
}

func (a *archivist) read(ctx context.Context, name string, image []byte) error {
	v, err := beginVisitTo(ctx, a.dials[a.random.IntN(len(a.dials))], a.volume, cluster.SnapshotExport(a.volume.Name(), name))
	if err != nil {
		return err
	}
	defer v.leave(ctx)
	return v.send(ctx, load.Read, image, 0)
}

var errChanged = errors.New("it no longer reads as it did")

func (a *archivist) compare(ctx context.Context, name string) error {
	image := make([]byte, a.size)
	err := a.read(ctx, name, image)
	if first := a.images[name]; err == nil && first != nil && !bytes.Equal(image, first) {
		err = errChanged
	}
	if err != nil {
		return fmt.Errorf("snapshot %s@%s: %w", a.volume.Name(), name, err)
	}
	return nil
}

// check waits for the deletions to end, and reads each snapshot that is left.
func (a *archivist) check(ctx context.Context) (broken error) {
	for end := time.Now().Add(settling); ; {
		list, err := a.target.Admin().Snapshots(ctx, a.volume.Name())
		if err == nil && !slices.ContainsFunc(list, deleting) {
			break
		}
		if time.Now().After(end) || !wait.Sleep(ctx, time.Second) {
			return errors.Join(fmt.Errorf("a deletion did not end within %v: %+v", settling, list), err)
		}
	}
	for name := range a.images {
		broken = errors.Join(broken, a.compare(ctx, name))
	}
	return broken
}
