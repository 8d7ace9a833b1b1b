package archives

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"causeway/internal/archive/plan"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

func TestAnArchiveHasItsSnapshotsBytesAndHoles(t *testing.T) {
	striped, odd := reel, reel
	striped.Striping = admin.Striping{Stripe: mib, StripeWidth: 3}
	odd.UnitSize = 3*mib + 7*block
	for name, c := range map[string]struct {
		shape sim.Shape
		v     admin.NewVolume
		code  string
	}{"striped": {wide, striped, "8+3"}, "units that split chunks": {tight, odd, "6+3"}} {
		t.Run(name, func(t *testing.T) {
			tell(t, c.shape, c.v, func(f *film) {
				f.archive()
				writer := f.Connect("w1", "g1")
				f.Must(writer.Write(bytes.Repeat([]byte{'x'}, 10*mib), 0))
				dial, detach := f.Socket("w3")
				defer detach()
				attached, err := f.OpenExport(dial, f.export)
				f.Must(err)
				f.expectAll(attached)
				f.expectArchive()
				f.expectSound()

				a, data := f.listed(), int64(17*mib+3*block)
				if a.Code != c.code || a.Spare != 3 || a.Data != data || !attached.Info().ReadOnly || attached.Info().Size != reel.Size {
					f.Errorf("it is listed as %+v, and served as %+v", a, attached.Info())
				}
				var holes []int64
				for at := int64(0); at < reel.Size; {
					extents, err := attached.Status(at, reel.Size-at)
					f.Must(err)
					for _, e := range extents {
						for end := at + e.Length; at < end; at = min(end, at-at%mib+mib) {
							if e.Hole {
								holes = append(holes, at/mib)
							}
						}
					}
				}
				if holes = slices.Compact(holes); !slices.Equal(holes, []int64{9, 10}) {
					f.Errorf("the holes are in chunks %v", holes)
				}
			})
		})
	}
}

func TestAThinVolumeOfSeveralSetsTakesRoomOnlyForItsData(t *testing.T) {
	setSize := cluster.Code(8).SetSize()
	sim.TellOn(t, wide, admin.NewVolume{Size: 3*setSize + mib, UnitSize: 64 << 30}, func(s *sim.Story) {
		f, blocks := &film{Story: s}, map[int64]byte{0: 'a', setSize - block: 'b', setSize: 'c', 3*setSize + mib - block: 'd'}
		s.WriteTo("v", blocks)
		time.Sleep(2 * time.Second)
		f.archive()
		f.kill(f.spread(3)...)
		blocks[2*setSize], blocks[mib] = 0, 0
		s.ExpectAt(f.open("g1"), blocks)
		if a := f.listed(); a.Sets != 4 || a.Stored != 4*4*block {
			s.Errorf("it is listed as %+v", a)
		}
	})
}

func TestWhatCannotBeArchivedIsRefusedBeforeAnythingChanges(t *testing.T) {
	tell(t, tight, reel, func(f *film) {
		refused := func(n admin.NewArchive, words string) {
			f.Helper()
			_, err := f.Admin().CreateArchive(f.Context(), n)
			f.ExpectRefusal(err, words)
		}
		plain := admin.NewArchive{Volume: "v", KeepCopies: true}
		refused(admin.NewArchive{Volume: "v"}, "--keep-copies")
		refused(admin.NewArchive{Volume: "w", KeepCopies: true}, "no volume")
		refused(admin.NewArchive{Volume: "v", KeepCopies: true, Snapshot: "x"}, "no snapshot")
		refused(admin.NewArchive{Volume: "v", KeepCopies: true, Code: "4+2"}, "no code")
		refused(admin.NewArchive{Volume: "v", KeepCopies: true, Code: "8+3"}, "needs 11 machines")

		f.kill("s1")
		time.Sleep(5 * time.Second)
		refused(plain, "bring back")
		f.start("s1")
		f.Disk("s2").SetCapacity(f.Disk("s2").Used() + mib)
		time.Sleep(15 * time.Second)
		refused(plain, "below full-percent")
		if f.Volume().Snapshots != 0 {
			f.Error("a refusal has left a snapshot")
		}

		f.Disk("s2").SetCapacity(1 << 40)
		time.Sleep(15 * time.Second)
		f.archive()
		refused(plain, "already has the archive")
		_, err := f.Admin().CreateSnapshot(f.Context(), admin.NewSnapshot{Volume: "v", Name: f.listed().Name})
		f.ExpectRefusal(err, "is an archive")
		f.clone("c")
		refused(admin.NewArchive{Volume: "c", KeepCopies: true}, "flatten")
	})
}

func TestAnArchiveFromBeforeAnUpgradeIsReadAfterIt(t *testing.T) {
	tellArchived(t, tight.AtLevel(cluster.OldestLevel), func(f *film) {
		f.expectArchive()
		f.Upgrade()
		f.awaitSpare(3)
		f.expectArchive()
	})
}

func TestTheSnapshotIsPinnedUntilTheArchiveIsReady(t *testing.T) {
	tell(t, tight, reel, func(f *film) {
		f.PauseMoves(true)
		f.begin()
		time.Sleep(3 * time.Second)
		f.ExpectRefusal(f.deleteSnapshot(), "being archived")
		_, err := f.Admin().DeleteVolume(f.Context(), f.Volume(), admin.DeleteOptions{Force: true})
		f.ExpectRefusal(err, "being archived")
		if _, err := f.TryExport("w2", "g1", f.export); err == nil || !f.Noted("moves are paused") {
			f.Errorf("an unfinished archive opens (%v), or status does not say why it waits: %v", err, f.Status().Notes)
		}
		f.PauseMoves(false)
		f.awaitReady()
		f.Must(f.deleteSnapshot())
		f.expectArchive()
	})
}

// Each fault comes while the set is being encoded, and again while it is being compared.
func TestAnArchiveIsFinishedWhoeverFailsMeanwhile(t *testing.T) {
	for name, fault := range map[string]func(f *film){
		"the leader":    func(f *film) { f.Restart(f.Leader()) },
		"the gateways":  func(f *film) { f.Restart("g1", "g2") },
		"three servers": func(f *film) { f.Restart(f.spread(3)...) },
		"a wiped disk":  func(f *film) { f.ChangeDisk(f.holders()[0], nil) },
		"a rotten block": func(f *film) {
			for _, server := range f.holders()[8:] {
				f.RotWhere(server, block, func([]byte) bool { return true })
				f.Disk(server).DropCache()
				return
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, wide, reel, func(f *film) {
				f.Set("copy-rate-server", "256KiB")
				f.begin()
				f.Await("some shards", func() bool { return f.shardBytes() > 8*mib })
				fault(f)
				f.Await("the comparison", func() bool { return f.set().Encoded() })
				time.Sleep(time.Second)
				fault(f)
				f.awaitReady()
				f.awaitSpare(3)
				f.Must(f.deleteSnapshot())
				f.kill(f.spread(3)...)
				f.expectArchive()
			})
		})
	}
}

// The leader is given digests for shards that are complete and consistent, and yet are not the snapshot's: they are all zeros.
func TestAWrongEncoderFailsTheArchive(t *testing.T) {
	tell(t, tight, reel, func(f *film) {
		f.PauseMoves(true)
		f.begin()
		wrong := plan.ChangeOf(f.set())
		wrong.Digests = make([]cluster.Digest, 9)
		f.Command(placement.Command{Archive: &placement.ArchiveCommand{Sets: []plan.Change{wrong}}})
		f.PauseMoves(false)
		f.Await("the comparison", func() bool { return f.listed().State != admin.ArchiveEncoding })
		if _, err := f.TryExport("w2", "g1", f.export); err == nil || !f.Noted("has failed") {
			f.Fatalf("the archive is %s", f.listed().State)
		}
		_, err := f.Admin().DeleteArchive(f.Context(), admin.ArchiveRef{Volume: "v"}, false)
		f.Must(err)
		f.archive()
		f.expectArchive()
	})
}

func TestADeletedArchiveWaitsInTheTrash(t *testing.T) {
	tellArchived(t, tight, func(f *film) {
		f.Set("trash-for", "60s")
		reader, ref := f.open("g1"), admin.ArchiveRef{Volume: "v"}
		_, err := f.Admin().DeleteArchive(f.Context(), ref, false)
		f.Must(err)
		if _, err := f.TryExport("w2", "g1", f.export); err == nil || !f.GaveEIO(f.read(reader, 0, block)) {
			f.Error("a deleted archive is served")
		}
		f.ChangeDisk(f.holders()[0], nil)
		f.awaitSpare(3)
		_, err = f.Admin().UndeleteArchive(f.Context(), ref)
		f.Must(err)
		time.Sleep(time.Minute)
		f.expectArchive()

		_, err = f.Admin().DeleteArchive(f.Context(), ref, false)
		f.Must(err)
		f.kill("s1")
		time.Sleep(55 * time.Second)
		if f.listed().State != admin.ArchiveDeleted {
			f.Error("it has left the trash early")
		}
		time.Sleep(10 * time.Second)
		f.start("s1")
		f.AwaitWithin(10*time.Second, "its space", func() bool { return f.shardBytes() == 0 })
	})
}

func TestAnArchiveGoesWithItsVolume(t *testing.T) {
	tellArchived(t, tight, func(f *film) {
		f.DeleteVolume("v", false)
		_, err := f.Admin().UndeleteVolume(f.Context(), admin.Undeletion{Name: "v"})
		f.Must(err)
		f.expectArchive()
		f.DeleteVolume("v", true)
		f.AwaitWithin(10*time.Second, "its space", func() bool { return f.shardBytes() == 0 })
	})
}
