package archives

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// longReel has enough rows for a slow shedding to take several steps.
var longReel = admin.NewVolume{Size: 51 * mib, UnitSize: 64 * mib}

// Each fault comes while blocks are being shed, and again while they are being copied back.
func TestSheddingAndFlatteningEndWhoeverFailsMeanwhile(t *testing.T) {
	cutOff := func(f *film, names ...string) {
		f.Isolate(true, names...)
		time.Sleep(8 * time.Second)
		f.Isolate(false, names...)
	}
	for name, fault := range map[string]func(f *film){
		"the leader":            func(f *film) { f.Restart(f.Leader()) },
		"the leader is cut off": func(f *film) { cutOff(f, f.Leader()) },
		"the gateways":          func(f *film) { f.Restart("g1", "g2") },
		"the primary":           func(f *film) { f.Restart(f.Unit().Copies[0]) },
		"a copy is cut off":     func(f *film) { cutOff(f, f.B) },
		"a copy hiccups":        func(f *film) { f.PauseFor(f.A, 300*time.Millisecond) },
		"a copy is wiped":       func(f *film) { f.ChangeDisk(f.Unit().Copies[0], nil); f.Whole() },
		"a copy is put back":    func(f *film) { putBack := f.CopyDisks(f.B); time.Sleep(5 * time.Second); putBack() },
		"the power":             func(f *film) { f.PowerCut("", func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, wide, longReel, func(f *film) {
				f.shedSlowly()
				f.Set("copy-rate-server", "2MiB")
				fault(f)
				f.awaitShed()
				f.expectUsed(0, 0)
				f.expectVolume()

				f.SlowDisks(100 * time.Millisecond)
				flattened := make(chan error)
				go func() { flattened <- f.flatten() }()
				f.Await("some blocks", func() bool { return f.used() > 0 })
				fault(f)
				err := <-flattened
				f.SlowDisks(0)
				if f.Whole(); err != nil {
					f.ExpectRefusal(f.destroyArchive(), "volume flatten")
					f.Must(f.flatten())
				}
				f.Must(f.destroyArchive())
				f.expectVolume()
			})
		})
	}
}

// No server knows of the rot, and no report shows the other faults yet. All that the units had must stay until the set is whole again.
func TestNothingIsShedToAnArchiveThatIsHarmedAfterItsCheck(t *testing.T) {
	for name, harm := range map[string]func(f *film){
		"a block rots in four shards": func(f *film) {
			for shard := range 4 {
				f.rot(shard*mib + 10*block)
			}
		},
		"four shards are wiped": func(f *film) {
			for _, server := range f.idleHolders()[:4] {
				f.kill(server)
				f.Must(f.Wipe(server))
				f.start(server)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, wide, oneReel, func(f *film) {
				f.holdShedding()
				time.Sleep(time.Minute) // for the checkpoints, after which the disks' blocks count
				harm(f)
				f.PauseMoves(false)
				f.awaitShed()
				f.expectSound()
				f.kill(f.idleHolders()[:3]...)
				f.expectVolume()
			})
		})
	}
}

func TestNothingIsShedWhileAShardOrACopyIsAway(t *testing.T) {
	for name, server := range map[string]func(f *film) string{
		"a shard": func(f *film) string { return f.idleHolders()[0] },
		"a copy":  func(f *film) string { return f.B },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, wide, oneReel, func(f *film) {
				f.holdShedding()
				away := server(f)
				f.kill(away)
				f.PauseMoves(false)
				time.Sleep(30 * time.Second)
				f.expectUsed(reelData, reelData)
				if !f.Noted("waits because") {
					f.Errorf("status does not say why it waits: %v", f.Status().Notes)
				}
				f.start(away)
				f.awaitShed()
				f.expectVolume()
			})
		})
	}
}

func TestShardsAndCopiesOnFullDisksAreShed(t *testing.T) {
	tell(t, wide, oneReel, func(f *film) {
		f.holdShedding()
		for _, server := range []string{f.A, f.B} {
			f.Disk(server).SetCapacity(f.Disk(server).Used() + mib)
		}
		time.Sleep(15 * time.Second)
		f.PauseMoves(false)
		f.awaitShed()
		f.expectUsed(block, block)
		f.expectVolume()
		if f.Status().Units.Degraded > 0 {
			f.Error("a copy was dropped")
		}
	})
}

// lateCalls are those that a leader and a gateway could have sent for the volume's archive, to its first unit.
type lateCalls struct {
	f     *film
	shed  wire.Shed
	block []byte
}

func (f *film) keepCalls() (c lateCalls) {
	c = lateCalls{f: f, block: slices.Clone(f.image[:block])}
	f.View(func(s *placement.State) {
		v := s.VolumeNamed("v")
		a, _ := v.Archive(f.id)
		c.shed = wire.Shed{Archive: a.ArchiveOrigin, Unit: cluster.UnitOf(v.ID, 0), Reach: v.Layout().Reach(0, a.Size),
			Runs: []wire.Run{{To: 16 * mib}}, Staged: a.Staged, Since: s.Epoch()}
	})
	return c
}

func (c lateCalls) deliverShed(want error) {
	f := c.f
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	defer cancel()
	_, err := link.Ask[wire.Shed, struct{}](ctx, f.LinksOf(f.Leader()).Peer(f.Unit().Copies[0], link.Main), wire.KindShed, c.shed)
	if !errors.Is(err, want) {
		f.Errorf("a late call to shed gave %v, want %v", err, want)
	}
}

func (c lateCalls) deliverFill() {
	f := c.f
	f.Helper()
	io, answer := wire.IO{Op: wire.Fill, Unit: c.shed.Unit, Epoch: f.Record().Epoch, Length: block}, make(chan wire.Code, 1)
	io.FillFrom(c.shed.Archive.Key)
	f.LinksOf("g1").Peer(f.Unit().Copies[0], link.Main).Call(wire.KindIO, io.Append(nil), buf.Buf{B: c.block},
		func(code wire.Code, _ []byte, _ buf.Buf) { answer <- code })
	if code := <-answer; code != wire.OK {
		f.Errorf("a late Fill gave %v", code)
	}
}

func TestLateCallsChangeNoRead(t *testing.T) {
	tell(t, tight, oneReel, func(f *film) {
		f.shed()
		late, archived, c := f.keepCalls(), slices.Clone(f.image), f.Connect("w1", "g1")
		deliver := func(want error) {
			f.Helper()
			late.deliverFill()
			late.deliverShed(want)
			f.expectAll(c)
		}
		f.editEveryWay(c, 0)
		deliver(nil)

		c.Disconnect(f.Context())
		f.Must(f.rollBack("archived"))
		f.image = archived
		c = f.mountAfresh()
		deliver(nil)

		f.edit(c, 0, "a write that is merged")
		f.merge("archived")
		deliver(wire.Busy)

		f.Must(f.flatten())
		f.Must(f.destroyArchive())
		deliver(wire.Denied)

		f.shed()
		deliver(wire.Denied)
	})
}

// The snapshot still lies on layer 0, so only the table keeps these calls out.
func TestALateCallShedsNothingAfterAFlattening(t *testing.T) {
	for name, begin := range map[string]func(*film){"of a shed unit": (*film).shed, "of a unit with no base yet": (*film).holdShedding} {
		t.Run(name, func(t *testing.T) {
			tell(t, tight, oneReel, func(f *film) {
				begin(f)
				late := f.keepCalls()
				f.Must(f.flatten())
				f.Must(f.destroyArchive())
				f.Restart(f.A, f.B)
				f.Whole()
				late.deliverShed(wire.Denied)
				f.expectVolume()
			})
		})
	}
}

// acceptOldCopy has both servers lose their disks, and the first come back on an old one.
func (f *film) acceptOldCopy(putBack func()) {
	f.Helper()
	f.kill(f.B)
	f.Must(f.Wipe(f.B))
	putBack()
	f.start(f.B)
	time.Sleep(15 * time.Second)
	f.AcceptLoss(f.A)
	time.Sleep(5 * time.Second)
}

func TestAnAcceptedCopyOfAnyStageReadsAsItDid(t *testing.T) {
	for _, stage := range []string{"before", "half shed", "shed", "flattened"} {
		t.Run(stage, func(t *testing.T) {
			tell(t, wide, longReel, func(f *film) {
				var putBack func()
				reach := func(reached string) {
					if reached == stage {
						putBack = f.CopyDisks(f.A)
					}
				}
				reach("before")
				f.shedSlowly()
				reach("half shed")
				f.Set("copy-rate-server", "1GiB")
				f.awaitShed()
				reach("shed")
				f.Must(f.flatten())
				reach("flattened")
				_, err := f.Admin().DeleteArchive(f.Context(), admin.ArchiveRef{Volume: "v"}, false)
				f.Must(err)
				f.WriteTo("v", map[int64]byte{0: 'l'})
				f.acceptOldCopy(putBack)
				f.expectExport("v/afresh", f.image)

				if needsArchive := stage == "half shed" || stage == "shed"; needsArchive != (f.listed().Copies == admin.CopiesFlattening) {
					f.Errorf("the archive is listed as %+v", f.listed())
				} else if needsArchive {
					f.ExpectRefusal(f.destroyArchive(), "volume flatten")
				}
			})
		})
	}
}

func TestAnAcceptedCopyWhoseBaseHasGoneGivesErrors(t *testing.T) {
	tell(t, wide, oneReel, func(f *film) {
		f.shed()
		f.WriteTo("v", map[int64]byte{mib: 'o'})
		putBack := f.CopyDisks(f.A)
		f.Must(f.flatten())
		f.Must(f.destroyArchive())
		f.WriteTo("v", map[int64]byte{0: 'l'})
		f.acceptOldCopy(func() {
			putBack()
			f.start(f.B)
			time.Sleep(15 * time.Second)
			risks, err := f.Admin().Stuck(f.Context(), f.A)
			f.ExpectRisk(risks, err, "archive that has since been destroyed")
			f.kill(f.B)
		})
		f.ExpectAt(f.mountAfresh(), map[int64]byte{0: sim.Failing, mib: 'o'})
	})
}

// The returning copy has missed the shedding and a merge, so it keeps its own table while its chunks go.
func TestACopyThatIsAcceptedHalfResyncedHasNoZerosForShedBlocks(t *testing.T) {
	tell(t, wide, longReel, func(f *film) {
		f.WithoutDeputies()
		f.snapshot("archived")
		time.Sleep(3 * time.Second)
		putBack := f.CopyDisks(f.B)
		f.shed()
		c := f.Connect("w1", "g1")
		for chunk := 20; chunk < 51; chunk++ { // the same bytes, so that old and new blocks read alike
			f.Must(c.Write(f.image[chunk*mib:][:mib], int64(chunk*mib)))
		}
		c.Disconnect(f.Context())
		f.merge("archived")
		f.CopyRate("1MiB")
		putBack()
		if !f.Unit().Degraded {
			f.Fatal("the resync was over too soon")
		}
		f.kill(f.A)
		time.Sleep(10 * time.Second)
		f.GiveUpDisk(f.A)
		f.AcceptLoss(f.B)
		time.Sleep(5 * time.Second)
		f.expectExport("v/afresh", f.image)
	})
}

func TestTheArchiveOutlivesBothCopiesOfAShedUnit(t *testing.T) {
	tell(t, wide, oneReel, func(f *film) {
		f.shed()
		f.kill(f.A, f.B)
		time.Sleep(10 * time.Second)
		f.GiveUpDisk(f.A)
		f.GiveUpDisk(f.B)
		risks, err := f.Admin().Stuck(f.Context(), f.Bystander())
		f.ExpectRisk(risks, err, "volume clone "+f.export)
		f.AcceptLoss(f.Bystander())
		time.Sleep(10 * time.Second)
		f.ExpectRefusal(f.flatten(), "volume clone "+f.export)
		f.ExpectRefusal(f.destroyArchive(), "reads its data from")
		if !f.Noted("volume clone " + f.export) {
			f.Errorf("status does not name the archive: %v", f.Status().Notes)
		}
		f.ExpectAt(f.mountAfresh(), map[int64]byte{0: sim.Failing})
		f.clone("c")
		f.expectExport("c", f.image)
	})
}

// A flattening that began before the loss comes to the log all the same.
func TestTheLogReleasesNoArchiveThatHasWhatAUnitHasLost(t *testing.T) {
	tell(t, wide, oneReel, func(f *film) {
		f.shed()
		f.kill(f.A, f.B)
		f.Must(f.Wipe(f.A))
		f.Must(f.Wipe(f.B))
		f.start(f.A, f.B)
		time.Sleep(30 * time.Second)
		f.AcceptLoss(f.B)
		time.Sleep(30 * time.Second)
		for _, server := range f.Unit().Aside {
			risks, err := f.Admin().Aside(f.Context(), server)
			f.Must(err)
			_, err = f.Admin().DiscardAside(f.Context(), server, risks)
			f.Must(err)
		}
		time.Sleep(10 * time.Second)
		done := placement.Command{Flattened: &placement.Flattened{Volume: f.Volume().ID, Since: f.Status().Epoch, Base: f.id}}
		_, err := f.Process(f.Leader()).Manager.Propose(f.Context(), &done)
		f.ExpectRefusal(err, "only its archive has")
	})
}

func TestShedUnitsMoveAndAreRefilled(t *testing.T) {
	tell(t, wide, oneReel, func(f *film) {
		f.shed()
		f.editEveryWay(f.Connect("w1", "g1"), 0)
		f.ChangeDisk(f.A, nil)
		f.Whole()
		_, err := f.Admin().Drain(f.Context(), f.B, true)
		f.Must(err)
		f.Await("the move", func() bool { return !slices.Contains(f.Unit().Copies, f.B) })
		f.Whole()
		f.FailOver(f.A)
		f.expectVolume()
	})
}

func TestARestoreKeepsAnArchiveThatUnitsNeed(t *testing.T) {
	for name, catalogs := range map[string]bool{"by the catalogs": true, "by the labels and tables": false} {
		for stage, reach := range map[string]func(*film){"half shed": (*film).shedSlowly, "shed": (*film).shed} {
			t.Run(name+", "+stage, func(t *testing.T) {
				tell(t, wide, longReel, func(f *film) {
					restore := f.BackUp()
					reach(f)
					restore(catalogs)
					f.FinishRestore()
					f.expectExport("v/afresh", f.image)
					f.ExpectRefusal(f.destroyArchive(), "volume flatten")
					f.Set("copy-rate-server", "1GiB")
					f.awaitShed()
					f.expectUsed(0, 0)
					f.expectExport("v/afresh", f.image)
				})
			})
		}
	}
}

func TestARestoreShedsNothingThatWasFlattenedSinceItsBackup(t *testing.T) {
	tell(t, wide, oneReel, func(f *film) {
		f.holdShedding()
		restore := f.BackUp()
		f.PauseMoves(false)
		f.awaitShed()
		f.Must(f.flatten())
		restore(false)
		f.FinishRestore()
		f.PauseMoves(false)
		time.Sleep(30 * time.Second)
		f.expectUsed(reelData-4*block, reelData+4*block)
		f.Must(f.flatten())
		f.Must(f.destroyArchive())
		f.expectExport("v/afresh", f.image)
	})
}

// The managers' disks are from before the archive was ready, so by their log it could simply be destroyed.
func TestManagersOnOldDisksDestroyNoBase(t *testing.T) {
	tell(t, wide, oneReel, func(f *film) {
		f.PauseMoves(true)
		f.beginShedding()
		putBack := f.CopyDisks(f.Named("m")...)
		f.PauseMoves(false)
		f.awaitShed()
		time.Sleep(3 * time.Second)
		f.kill(f.Named("s")...)
		putBack()
		f.ExpectRefusal(f.destroyArchive(), "have not been heard")
		f.start(f.Named("s")...)
		time.Sleep(20 * time.Second)
		f.FinishRestore()
		f.ExpectRefusal(f.destroyArchive(), "volume flatten")
		f.expectExport("v/afresh", f.image)
	})
}
