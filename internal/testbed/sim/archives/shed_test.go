package archives

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// reelData is what tell writes to a reel, in whole blocks. Its last block stays in the unit, since the volume ends within it.
const reelData = 17*mib + 6*block

func (f *film) beginShedding() {
	f.Helper()
	f.create(admin.NewArchive{Volume: "v"})
}

func (f *film) awaitShed() {
	f.Helper()
	f.Await("the shedding", func() bool {
		all, err := f.Admin().Archives(f.Context(), "v")
		return err == nil && all[len(all)-1].Copies == admin.CopiesShed
	})
}

func (f *film) shed() {
	f.Helper()
	f.beginShedding()
	f.awaitShed()
}

// holdShedding returns with the archive ready, moves paused, and no block shed.
func (f *film) holdShedding() {
	f.Helper()
	before := f.used()
	f.Set("copy-rate-server", "1MiB")
	f.beginShedding()
	f.awaitReady()
	f.PauseMoves(true)
	f.Set("copy-rate-server", "1GiB")
	if used := f.used(); used < before {
		f.Fatalf("only %d bytes are left, so the pause came too late", used)
	}
}

// shedSlowly returns once some of the volume has been shed, and some has not.
func (f *film) shedSlowly() {
	f.Helper()
	before := f.used()
	f.Set("copy-rate-server", "256KiB")
	f.beginShedding()
	f.Await("the first blocks to go", func() bool { return f.used() < before })
	if f.used() <= mib {
		f.Fatal("the shedding was over too soon")
	}
}

// used returns the data that the volume's units store.
func (f *film) used() int64 {
	f.Helper()
	usage, err := f.Admin().Usage(f.Context(), "v")
	f.Must(err)
	return usage.Used
}

func (f *film) expectUsed(least, most int64) {
	f.Helper()
	if used := f.used(); used < least || used > most {
		f.Errorf("the units store %d bytes, want %d to %d", used, least, most)
	}
}

func (f *film) flatten() error {
	_, err := f.Admin().FlattenVolume(f.Context(), "v", func(admin.Flattening) {})
	return err
}

func (f *film) destroyArchive() error {
	_, err := f.Admin().DeleteArchive(f.Context(), admin.ArchiveRef{Volume: "v"}, true)
	return err
}

// expectExport reads all of one, through a gateway that has not written it.
func (f *film) expectExport(export string, image []byte) {
	f.Helper()
	c, err := f.OpenExport(f.Dial("w2", "g2"), export)
	f.Must(err)
	(&film{Story: f.Story, image: image}).expectAll(c)
	c.Disconnect(f.Context())
}

func (f *film) expectVolume() {
	f.Helper()
	f.expectExport("v", f.image)
}

// mountAfresh follows a rollback or an accepted loss.
func (f *film) mountAfresh() *nbdclient.Client {
	f.Helper()
	c, err := f.OpenExport(f.Dial("w1", "g1"), fmt.Sprint("v/since-", f.Record().Epoch))
	f.Must(err)
	return c
}

func (f *film) trim(c *nbdclient.Client, offset, length int) {
	f.Helper()
	clear(f.image[offset:][:length])
	f.Must(c.Zero(int64(offset), int64(length)))
}

// editEveryWay writes parts of blocks, a block and a chunk, and trims the same.
func (f *film) editEveryWay(c *nbdclient.Client, at int) {
	f.Helper()
	f.edit(c, at+block-2, "across two blocks")
	f.edit(c, at+4*block, string(sim.BlockOf('b')))
	f.trim(c, at+6*block+512, 3*block)
	f.edit(c, at+mib, string(bytes.Repeat([]byte{'c'}, mib)))
	f.trim(c, at+2*mib, mib)
}

func (f *film) snapshot(name string) (image []byte) {
	f.Helper()
	_, err := f.Admin().CreateSnapshot(f.Context(), admin.NewSnapshot{Volume: "v", Name: name})
	f.Must(err)
	return slices.Clone(f.image)
}

// merge deletes a snapshot, and waits until its layer has gone.
func (f *film) merge(name string) {
	f.Helper()
	_, err := f.Admin().DeleteSnapshot(f.Context(), admin.SnapshotRef{Volume: "v", Name: name})
	f.Must(err)
	f.Await("the merge", func() (merged bool) {
		f.View(func(s *placement.State) {
			merged = len(s.SnapshotsOf(s.VolumeNamed("v").ID).IDs(cluster.SnapshotDeleting)) == 0
		})
		return merged
	})
}

func (f *film) rollBack(name string) error {
	list, err := f.Admin().Snapshots(f.Context(), "v")
	if err == nil {
		_, err = f.Admin().RollBackVolume(f.Context(), admin.Rollback{SnapshotRef: admin.SnapshotRef{Volume: "v", Name: name}, Newest: list[len(list)-1].ID})
	}
	return err
}

// idleHolders returns servers with a shard and no copy of the volume.
func (f *film) idleHolders() []string {
	f.Helper()
	units, err := f.Admin().Placement(f.Context(), "v")
	f.Must(err)
	return slices.DeleteFunc(f.holders(), func(name string) bool {
		return slices.ContainsFunc(units, func(u admin.Unit) bool { return slices.Contains(u.Copies, name) })
	})
}

// oneReel has a single unit, so that a story can aim at its copies.
var oneReel = admin.NewVolume{Size: reel.Size, UnitSize: 32 * mib}

func TestAVolumeThatHasShedItsCopiesReadsAsBeforeAndCanBeFlattened(t *testing.T) {
	striped, odd := reel, reel
	striped.Striping = admin.Striping{Stripe: mib, StripeWidth: 3}
	odd.UnitSize = 3*mib + 7*block
	for name, c := range map[string]struct {
		shape sim.Shape
		v     admin.NewVolume
	}{"striped": {wide, striped}, "units that split chunks": {tight, odd}} {
		t.Run(name, func(t *testing.T) {
			tell(t, c.shape, c.v, func(f *film) {
				writer, detach := f.ConnectByAttach("w1")
				defer detach()
				archived := slices.Clone(f.image)
				f.shed()
				f.expectUsed(block, 2*block)
				f.expectAll(writer)
				f.editEveryWay(writer, 3*mib)
				f.expectVolume()
				f.expectExport("v@archived", archived)
				f.merge("archived")
				f.editEveryWay(writer, 12*mib)
				f.expectVolume()
				f.expectExport(f.export, archived)
				f.ExpectRefusal(f.destroyArchive(), "volume flatten")

				f.Must(f.flatten())
				f.expectUsed(15*mib-8*block, 15*mib+16*block)
				f.Must(f.destroyArchive())
				f.AwaitWithin(10*time.Second, "its space", func() bool { return f.shardBytes() == 0 })
				f.expectAll(writer)
				f.Whole()

				f.shed()
				f.expectUsed(block, 2*block)
				f.expectVolume()
				f.Whole()
			})
		})
	}
}

func TestTheSavingIsShown(t *testing.T) {
	tell(t, wide, reel, func(f *film) {
		before, err := f.Admin().Capacity(f.Context(), admin.CapacityOptions{})
		f.Must(err)
		plan, err := f.Admin().PlanArchive(f.Context(), admin.NewArchive{Volume: "v"})
		f.Must(err)
		f.shed()
		time.Sleep(3 * time.Second)
		after, err := f.Admin().Capacity(f.Context(), admin.CapacityOptions{})
		f.Must(err)
		near := func(a, b int64) bool { return max(a-b, b-a) < 32*block }
		a := f.Volume().Archive
		if !near(after.Saved, before.Used-after.Used) || after.Saved <= 0 || a.Saved() != after.Saved {
			f.Errorf("the space went from %+v to %+v, and %d bytes are said to be saved, or %d", before.Room, after.Room, after.Saved, a.Saved())
		}
		if freed := f.Status().Archives.Freed; freed != a.Freed || !near(plan.Frees, freed) {
			f.Errorf("%d bytes were to be freed, and %d or %d are", plan.Frees, freed, a.Freed)
		}
		f.View(func(s *placement.State) {
			if promised := s.Load(s.Named(f.A).ID).Bytes; promised != 0 {
				f.Errorf("%d bytes are still promised", promised)
			}
		})
	})
}

func TestAShedVolumePlaysThroughThreeLostDisks(t *testing.T) {
	tell(t, wide, oneReel, func(f *film) {
		f.shed()
		f.export = "v"
		lost := f.idleHolders()[:3]
		longest := f.play(func() {
			f.kill(lost...)
			time.Sleep(5 * time.Second)
			for _, server := range lost {
				f.declareLost(server)
			}
			f.awaitSpare(3)
		}, f.viewers()...)
		if longest > frame {
			f.Errorf("a frame took %v", longest)
		}
		f.kill(f.idleHolders()[:3]...)
		f.expectVolume()
	})
}

func TestWithFourShardsAwayShedBlocksGiveErrorsAndTheRestIsServed(t *testing.T) {
	tell(t, wide, oneReel, func(f *film) {
		f.shed()
		c, away := f.Connect("w1", "g1"), f.idleHolders()[:4]
		at := slices.Index(f.holders(), away[0]) * mib
		f.edit(c, at+block, string(sim.BlockOf('b')))
		f.kill(away...)
		if !f.GaveEIO(f.read(c, at, block)) || !f.GaveEIO(c.Write([]byte("part of a block"), int64(at))) {
			f.Error("a block that no server has was read")
		}
		f.Must(f.read(c, at+block, block))
		if f.Volume().Units.Unavailable != 1 || f.Status().Units.Unavailable != 1 {
			f.Errorf("its units count as %+v, and the cluster's as %+v", f.Volume().Units, f.Status().Units)
		}
		f.ExpectRefusal(f.flatten(), "still depends on its archive")
		f.ExpectRefusal(f.destroyArchive(), "volume flatten")
		f.start(away...)
		f.expectAll(c)
	})
}

func TestSnapshotsClonesAndRollbacksOfAShedVolume(t *testing.T) {
	tell(t, tight, reel, func(f *film) {
		c, archived := f.Connect("w1", "g1"), f.snapshot("archived")
		f.editEveryWay(c, 0)
		later := f.snapshot("later")
		_, err := f.Admin().CreateArchive(f.Context(), admin.NewArchive{Volume: "v", Snapshot: "later"})
		f.ExpectRefusal(err, "oldest snapshot")
		_, err = f.Admin().CloneVolume(f.Context(), admin.NewClone{Volume: "v", Snapshot: "later", Name: "c"})
		f.Must(err)
		f.holdShedding()
		f.ExpectRefusal(f.deleteSnapshot(), "being archived")
		f.PauseMoves(false)
		f.awaitShed()

		f.editEveryWay(c, 5*mib)
		f.expectVolume()
		f.expectExport("v@later", later)
		f.expectExport("c", later)
		_, err = f.Admin().FlattenVolume(f.Context(), "c", func(admin.Flattening) {})
		f.Must(err)
		c.Disconnect(f.Context())
		f.Must(f.rollBack("archived"))
		f.expectExport("v/again", archived)

		f.DeleteVolume("v", false)
		_, err = f.Admin().UndeleteVolume(f.Context(), admin.Undeletion{Name: "v"})
		f.Must(err)
		f.expectExport("v/undeleted", archived)
		f.DeleteVolume("v", true)
		f.expectExport("c", later)
	})
}

func TestAShedVolumeMapsItsDataAndGrows(t *testing.T) {
	v := admin.NewVolume{Size: 43*mib + 512, UnitSize: 16 * mib}
	tell(t, tight, v, func(f *film) {
		f.shedSlowly()
		_, err := f.Admin().ResizeVolume(f.Context(), "v", 46*mib)
		f.Must(err)
		f.image = append(f.image, make([]byte, 46*mib-len(f.image))...)
		c := f.Connect("w1", "g1")
		f.edit(c, int(v.Size)-2, "across the old end")
		f.editEveryWay(c, 5*mib)
		f.awaitShed()
		f.expectVolume()
		var holes []int64
		for at := int64(0); at < 46*mib; {
			extents, err := c.Status(at, 46*mib-at)
			f.Must(err)
			for _, e := range extents {
				if e.Hole && slices.ContainsFunc(f.image[at:][:e.Length], func(b byte) bool { return b != 0 }) {
					f.Errorf("the data at %d is mapped as a hole", at)
				}
				for chunk := (at + mib - 1) / mib; e.Hole && (chunk+1)*mib <= at+e.Length; chunk++ {
					holes = append(holes, chunk)
				}
				at += e.Length
			}
		}
		if !slices.Equal(holes, []int64{7, 9, 10, 44, 45}) {
			f.Errorf("the holes are in chunks %v", holes)
		}
	})
}

// A gateway that has not heard of the archive is told of it by the unit, and waits for its record.
func TestAGatewayThatSleptThroughTheSheddingReadsRightly(t *testing.T) {
	tell(t, tight, reel, func(f *film) {
		c := f.Connect("w1", "g1")
		f.edit(c, 0, "an owner")
		f.Must(f.Pause("g1", true))
		f.Command(placement.Command{Set: map[string]string{"cooldown": "1h"}}) // which answers the last question that it asked
		time.Sleep(time.Second)
		f.shed()
		managers := f.Named("m")
		f.Isolate(true, managers...)
		f.Must(f.Pause("g1", false))
		got := make([]byte, mib)
		read := f.Begin(c, nbdclient.Request{Command: proto.CmdRead, Offset: 3 * mib, Data: got})
		time.Sleep(time.Second)
		f.Isolate(false, managers...)
		if f.Must(read()); !bytes.Equal(got, f.image[3*mib:4*mib]) {
			f.Error("the read is wrong")
		}
	})
}
