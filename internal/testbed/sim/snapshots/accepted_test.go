package snapshots

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// tellOfABegunResync has B miss s2 and s3, and stops A while it resyncs B. accept is given what B held before that began.
func tellOfABegunResync(t *testing.T, accept func(s *sim.Story, before []wire.Holding)) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		s.FailDeputies()
		o, e := &operator{Story: s}, newEditor(s)
		first := e.edit(change{0, 2 * sim.MiB, 'a'})
		o.snapshot()
		s.Must(s.Kill(s.B))
		for _, with := range []byte("bc") {
			e.edit(change{sim.MiB, 4 * sim.MiB, with})
			o.snapshot()
		}
		e.edit(change{5 * sim.MiB, block, 'd'})
		e.c.Close()
		s.CopyRate("1MiB")
		s.Isolate(true, s.A)
		s.Must(s.Start(s.B))
		time.Sleep(5 * time.Second)
		before, err := link.Ask[[]cluster.UnitID, []wire.Holding](s.Context(), s.LinksOf("m1").Peer(s.B, link.Main), wire.KindHolding, []cluster.UnitID{s.Record().ID})
		s.Must(err)
		s.Isolate(false, s.A)
		s.Await("the first chunk", func() bool { return lookAtCopy(s, s.B, "v").blocks[5*sim.MiB] == 'd' })
		s.Must(s.Stop(s.A, true))
		time.Sleep(10 * time.Second)
		s.CopyRate("1GiB")
		accept(s, before)
		s.Await("a second copy", func() bool { return !s.Unit().Degraded })

		c := s.Connect("w3", "g1")
		check := func(lacking string) {
			s.Helper()
			o.expect("s1", first)
			s.ExpectAt(c, map[int64]byte{0: 'a', 5 * sim.MiB: 'd'})
			s.ExpectAt(o.open(lacking), map[int64]byte{4 * sim.MiB: sim.Failing})
			if list := o.list(); list[0].LostUnits != 0 || list[1].Name != lacking || list[1].LostUnits != 1 {
				s.Fatalf("the list is %+v", list)
			}
		}
		check("s2")
		o.delete("s2")
		check("s3")
		o.delete("s3")
		o.expectNoStrayLayers()
	})
}

func TestAResyncThatHasBegunCostsACopyNoneOfItsSnapshots(t *testing.T) {
	tellOfABegunResync(t, func(s *sim.Story, _ []wire.Holding) { s.AcceptLoss(s.B) })
}

func TestACopyThatIsAcceptedAsItsResyncBeginsClaimsNoLaterSnapshot(t *testing.T) {
	tellOfABegunResync(t, func(s *sim.Story, before []wire.Holding) {
		u := s.Record()
		s.Command(placement.Command{Accept: &placement.Accept{Server: s.B, Units: []placement.Ref{u.Ref()}, Copies: before}})
	})
}

func TestACopyThatTurnsUpAfterARollbackComesBackAsItWas(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		s.FailDeputies()
		f, snapshot := overwritten(s)
		s.Must(s.Kill(s.B))
		f.edit("v", change{0, block, 'c'})
		latest := bytes.Clone(f.images["v"])
		s.Must(s.Kill(s.A))
		pulled := s.Disk(s.A).Clone()
		s.Must(errors.Join(s.Wipe(s.A), s.Start(s.A), s.Start(s.B)))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)
		time.Sleep(10 * time.Second)
		s.Must(discardAside(s, s.A))
		s.Must(f.tryRollBack(snapshot))
		s.Must(s.Kill(s.A))
		s.SetDisk(s.A, pulled)
		s.Must(s.Start(s.A))
		time.Sleep(20 * time.Second)

		s.Must(s.UseAside(s.A))
		_, err := s.Admin().ResizeVolume(s.Context(), "v", volumeSize+sim.MiB) // which renews the records
		s.Must(err)
		f.images["v"] = append(latest, make([]byte, sim.MiB)...)
		f.check("v")
		time.Sleep(10 * time.Second)
		s.Must(s.UseAside(s.B))
		copy(f.images["v"], f.images[snapshot])
		f.check("v")
	})
}

// Only A has heard of the deletion, and a restore goes on without it.
func TestACopyThatIsBroughtBackDeletesNoSnapshot(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f, snapshot := overwritten(s)
		o, others := &operator{Story: s}, s.Besides("s", s.A)
		time.Sleep(3 * time.Second)
		backup := s.BackUpManagers()
		for _, server := range others {
			s.Must(s.Kill(server))
		}
		s.Await("the drop", func() bool { return s.Unit().Degraded })
		s.Must(f.tryDelete(snapshot))
		time.Sleep(5 * time.Second)
		s.CrashAndRestore(backup, s.A)
		s.AcceptLoss(s.B)
		s.Await("a second copy", func() bool { return !s.Unit().Degraded })
		s.CrashAndRestore(backup)
		s.Must(s.UseAside(s.A))
		time.Sleep(20 * time.Second)
		s.Must(s.UseAside(s.B))
		time.Sleep(20 * time.Second)
		o.expect(refOf(snapshot).Name, f.images[snapshot])
	})
}

// The log cannot vouch for the history of a disk that was reverted.
func TestASecondLossKeepsTheSnapshotsOnADiskThatWasPutBack(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		acceptHalfFilled(o, e, 0)
		e.c = s.Connect("w3", "g1")
		image := e.edit(change{0, volumeSize, 'b'})
		s.Must(o.create("after", 0))
		s.Await("a second copy", func() bool { return !s.Unit().Degraded })
		copies := s.Unit().Copies
		s.Must(s.Kill(copies[1]))
		e.edit(change{0, block, 'c'})
		revert := s.Snapshot(copies[0])
		s.Restart(copies[0])
		e.edit(change{0, block, 'd'})
		e.c.Close()
		revert()
		s.Await("the loss", func() bool { return s.Record().Lost })
		time.Sleep(10 * time.Second)
		s.GiveUpDisk(copies[1]) // or it could take the deputy's log
		s.AcceptLoss(copies[0])
		o.expect("after", image)
		s.ExpectError("a read of the earlier snapshot", o.open("before").Read(make([]byte, block), 0), nbd.EIO)
	})
}

func TestARecoveredSnapshotCountsNoLaterUnitAsLost(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, f, restore := &operator{Story: s}, newFamily(s), s.BackUp()
		f.edit("v", change{0, block, 'a'})
		o.snapshot()
		_, err := s.Admin().ResizeVolume(s.Context(), "v", 2*volumeSize)
		s.Must(err)
		s.WriteTo("v", map[int64]byte{2*volumeSize - block: 'b'})
		restore(false)
		s.FinishRestore()
		list := o.list()
		if len(list) != 1 || list[0].LostUnits > 0 || list[0].Size != volumeSize {
			s.Fatalf("the list is %+v", list)
		}
		s.ExpectAt(o.open(list[0].Name), map[int64]byte{0: 'a', volumeSize - block: 0})
	})
}

func TestARecoveredSnapshotStillCountsALastUnitThatWasLost(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		o, f, restore := &operator{Story: s}, newFamily(s), s.BackUp()
		f.edit("v", change{0, volumeSize, 'a'})
		o.snapshot()
		units, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		x, y := units[1].Copies[0], units[1].Copies[1]
		s.Must(errors.Join(s.Kill(x), s.Kill(y), s.Wipe(x), s.Wipe(y), s.Start(x), s.Start(y)))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(x)
		time.Sleep(10 * time.Second)
		restore(false)
		s.FinishRestore()
		if list := o.list(); len(list) != 1 || list[0].LostUnits+list[0].SilentUnits != 1 || list[0].Size != volumeSize {
			s.Fatalf("the list is %+v", list)
		}
	})
}

func TestAWriteOfAUnitsLastSectorKeepsTheRestOfItsBlock(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		const firstEnd = volumeSize / 2
		f := newFamily(s)
		f.edit("v", change{0, volumeSize, 'a'})
		clone := f.clone(f.snapshot("v"))
		f.edit(clone, change{firstEnd - 512, 512, 'b'}, change{volumeSize - 512, 512, 0})
		f.check(clone)

		f.edit("v", change{firstEnd - block, block, 'c'})
		awaitCheckpoint()
		s.Rot(s.A, sim.BlockOf('c'))
		s.Rot(s.B, sim.BlockOf('c'))
		s.ExpectError("a write into a rotten block", change{firstEnd - 512, 512, 'd'}.send(s.Connect("w3", "g1")), nbd.EIO)
	})
}

func TestALostLastBlockCanBeWrittenThoughTheVolumeEndsInsideIt(t *testing.T) {
	const tail, size = 3 * 512, sim.MiB + 3*512
	for name, lose := range map[string]func(*sim.Story){
		"rot": func(s *sim.Story) {
			last := append(bytes.Repeat([]byte{'a'}, tail), make([]byte, block-tail)...)
			s.Rot(s.A, last)
			s.Rot(s.B, last)
		},
		"an empty copy": func(s *sim.Story) {
			s.Must(errors.Join(s.Kill(s.A), s.Kill(s.B), s.Wipe(s.A), s.Wipe(s.B), s.Start(s.A), s.Start(s.B)))
			time.Sleep(10 * time.Second)
			s.AcceptLoss(s.A)
		},
	} {
		for kind, with := range map[string]byte{"write": 'b', "trim": 0} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				sim.Tell(t, admin.NewVolume{Size: size}, func(s *sim.Story) {
					f := newFamily(s)
					f.edit("v", change{0, size, 'a'})
					awaitCheckpoint()
					lose(s)
					c := s.Connect("w3", "g1")
					s.ExpectError("a write of its first part", change{sim.MiB, 512, 'x'}.send(c), nbd.EIO)
					s.ExpectError("a write of its last part", change{size - 512, 512, 'x'}.send(c), nbd.EIO)
					(&editor{s, c, f.images["v"]}).edit(change{0, size, with})
					c.Disconnect(s.Context())
					f.check("v")
				})
			})
		}
	}
}

// For all that its server knows, the volume has grown, and the rest of the block has been written.
func TestALostLastBlockIsNotReplacedWithoutTheManagersWord(t *testing.T) {
	const tail = 3 * 512
	sim.Tell(t, admin.NewVolume{Size: sim.MiB + tail}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(change{sim.MiB, tail, 'a'}.send(c))
		awaitCheckpoint()
		last := append(bytes.Repeat([]byte{'a'}, tail), make([]byte, block-tail)...)
		s.Rot(s.A, last)
		s.Rot(s.B, last)
		s.WithoutManagers(func() { s.ExpectError("the write", change{sim.MiB, tail, 'b'}.send(c), nbd.EIO) })
		time.Sleep(10 * time.Second)
		s.Must(change{sim.MiB, tail, 'c'}.send(c))
	})
}
