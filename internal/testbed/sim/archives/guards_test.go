package archives

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// small has one unit, so that most servers have only shards.
var small = admin.NewVolume{Size: 12 * mib, UnitSize: 12 * mib}

// shardsOnly returns the set's servers that have no unit, in the order of their shards.
func (f *film) shardsOnly() []string {
	holders := f.holders()
	f.View(func(s *placement.State) {
		holders = slices.DeleteFunc(holders, func(name string) bool { return len(s.Held(s.Named(name).ID)) > 0 })
	})
	return holders
}

// rackOfShards returns the servers of a rack that has no unit.
func (f *film) rackOfShards() []string {
	f.Helper()
	idle := f.shardsOnly()
	for _, name := range idle {
		if rack := f.SameRack(name); !slices.ContainsFunc(rack, func(other string) bool { return !slices.Contains(idle, other) }) {
			return rack
		}
	}
	f.Fatal("every rack has a unit")
	return nil
}

// hang has every read of a server's disk wait, until the result is called.
func (f *film) hang(server string) (end func()) {
	ended := make(chan struct{})
	f.Disk(server).DropCache()
	f.Disk(server).InterceptReads(func(string, int64, int64) error { <-ended; return nil })
	return func() { close(ended) }
}

func TestWithNoSnapshotNamedAnArchiveHasTheVolumesData(t *testing.T) {
	tell(t, tight, small, func(f *film) {
		_, err := f.Admin().CreateSnapshot(f.Context(), admin.NewSnapshot{Volume: "v", Name: "archived"})
		f.Must(err)
		c := f.Connect("w1", "g1")
		copy(f.image, "the film arrives after the oldest snapshot")
		f.Must(c.Write(f.image[:block], 0))
		c.Disconnect(f.Context())

		f.archive()
		f.expectArchive()
	})
}

// The first attempt ends with its leader, just after it has taken the snapshot.
func TestARepeatedCallArchivesTheSnapshotThatItTook(t *testing.T) {
	tell(t, tight, small, func(f *film) {
		snapshot, _ := json.Marshal(admin.NewSnapshot{Volume: "v", Name: "archived"})
		reply, err := f.RunningManagers()[0].Service.Call(f.Context(), admin.Call{Op: "create-snapshot", Args: snapshot, ID: ^cluster.Nonce(7)})
		if err != nil || reply.Error != nil {
			f.Fatal(err, reply.Error)
		}
		if refusal := f.Repeatable("create-archive", admin.NewArchive{Volume: "v", KeepCopies: true})(); refusal != nil || f.Volume().Snapshots != 1 {
			f.Errorf("got %v, and %d snapshots", refusal, f.Volume().Snapshots)
		}
	})
}

// loseSnapshot takes the snapshot monday while one copy is away, and accepts that copy once meanwhile has run.
func (f *film) loseSnapshot(meanwhile func()) {
	f.Set("deputy-log", "off") // or no loss could be accepted
	f.kill(f.B)
	c := f.Connect("w1", "g1")
	f.Must(c.Write(f.image[:block], 0))
	c.Disconnect(f.Context())
	_, err := f.Admin().CreateSnapshot(f.Context(), admin.NewSnapshot{Volume: "v", Name: "monday"})
	f.Must(err)
	meanwhile()
	f.kill(f.A)
	f.start(f.B)
	time.Sleep(5 * time.Second)
	f.AcceptLoss(f.B)
	f.ChangeDisk(f.A, nil)
	time.Sleep(15 * time.Second)
}

var monday = admin.NewArchive{Volume: "v", Snapshot: "monday", KeepCopies: true}

func TestASnapshotThatIsLostIsNotArchived(t *testing.T) {
	tell(t, tight, small, func(f *film) {
		f.loseSnapshot(func() {})
		_, err := f.Admin().CreateArchive(f.Context(), monday)
		f.ExpectRefusal(err, "v@monday is lost")
	})
}

func TestAnArchiveFailsIfItsSnapshotIsLostMeanwhile(t *testing.T) {
	tell(t, sim.Shape{Managers: 3, Racks: 4, Servers: 12, Gateways: 2}, small, func(f *film) {
		f.loseSnapshot(func() {
			time.Sleep(5 * time.Second) // so that no shard is planned for the absent server
			f.PauseMoves(true)
			_, err := f.Admin().CreateArchive(f.Context(), monday)
			f.Must(err)
		})
		f.PauseMoves(false)
		f.Await("the archive to fail", func() bool { return f.listed().State == admin.ArchiveFailed })
	})
}

func TestShuttingAReaderOutIsPendingWhileAShardMayServeIt(t *testing.T) {
	for name, shutOut := range map[string]func(f *film) error{
		"a list": func(f *film) error {
			_, err := f.Admin().SetAccess(f.Context(), admin.Access{Name: "v", Readers: []string{cluster.Nobody}, Force: true})
			return err
		},
		"a revocation": func(f *film) error {
			_, err := f.Admin().Revoke(f.Context(), admin.Revocation{Serials: []string{sim.Bob.Serial}})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, tight, small, func(f *film) {
				f.archive()
				side := append(f.rackOfShards(), "g2")
				f.Isolate(true, side...)
				time.Sleep(4 * time.Second)
				f.ExpectPending(shutOut(f))
				f.Isolate(false, side...)
				f.Await("the command to succeed", func() bool { return shutOut(f) == nil })
			})
		})
	}
}

func TestAReaderThatLosesAccessGetsNoBlockStatusThoughItsGatewayIsBehind(t *testing.T) {
	tell(t, tight, small, func(f *film) {
		f.archive()
		c := f.open("g1")
		_, err := c.Status(0, small.Size)
		f.Must(err)
		f.Isolate(true, append(f.Named("m"), "g2")...)
		f.CutBetween(false, f.Named("m"), f.Named("s"))
		f.Must(f.Pause("g1", true))
		_, _ = f.Admin().SetAccess(f.Context(), admin.Access{Name: "v", Readers: []string{cluster.Nobody}}) // it is pending on g1
		time.Sleep(2 * time.Second)
		outcome := make(chan error)
		go func() {
			_, err := c.Status(0, small.Size)
			outcome <- err
		}()
		time.Sleep(10 * time.Millisecond)
		f.Must(f.Pause("g1", false))
		if <-outcome == nil {
			f.Error("it could still map the archive")
		}
	})
}

// Nobody reads the archive, so nothing has shown that the disk hangs.
func TestNoGuardCountsTheShardOfAHungDisk(t *testing.T) {
	tell(t, tight, small, func(f *film) {
		f.archive()
		rack := f.rackOfShards()
		defer f.hang(slices.DeleteFunc(f.shardsOnly(), func(name string) bool { return slices.Contains(rack, name) })[0])()
		_, err := f.Admin().MaintainServers(f.Context(), rack, true, false)
		f.ExpectRefusal(err, "5 whole shards")
	})
}

func TestAShardIsRebuiltRoundAHungDisk(t *testing.T) {
	tell(t, tight, small, func(f *film) {
		f.archive()
		f.Must(f.deleteSnapshot())
		idle := f.shardsOnly()
		defer f.hang(idle[0])()
		f.ChangeDisk(idle[1], nil)
		time.Sleep(3 * time.Second)
		f.AwaitWithin(time.Minute, "the emptied disk's shard", func() bool { return !slices.Contains(f.listed().Servers, idle[1]) })
		f.kill(idle[2], idle[3])
		f.expectArchive()
	})
}

func TestAServerThatKeepsASurplusShardIsTheLastChoiceForALostOne(t *testing.T) {
	tell(t, sim.Shape{Managers: 3, Racks: 4, Servers: 12, Gateways: 2}, small, func(f *film) {
		f.archive()
		f.Set("rebuild-after", "1s")
		spare := f.Besides("s", f.holders()...)[0]
		pair := slices.DeleteFunc(f.SameRack(spare), func(name string) bool { return name == spare })
		f.kill(pair[0])
		f.Await("the first shard to move", func() bool { return slices.Contains(f.holders(), spare) })
		f.awaitSpare(3)
		f.kill(pair[1])
		f.declareLost(pair[1])
		f.start(pair[0])
		f.AwaitWithin(time.Minute, "the second shard to move", func() bool { return slices.Contains(f.holders(), pair[0]) })
		f.awaitSpare(3)
		f.expectSound()
	})
}

func TestMaintenanceLeavesEnoughShardsToASetThatIsBeingEncoded(t *testing.T) {
	tell(t, tight, small, func(f *film) {
		f.PauseMoves(true)
		f.begin()
		_, err := f.Admin().MaintainServers(f.Context(), f.shardsOnly()[:4], true, false)
		f.ExpectRefusal(err, "5 whole shards")
	})
}

// planAndArchive writes some chunks at a stride, and returns the bytes that their archive was to take, and takes.
func planAndArchive(s *sim.Story, chunks, stride int64) (needs, stored int64) {
	f, c := &film{Story: s}, s.Connect("w1", "g1")
	for i := range chunks {
		s.Must(c.Write(sim.ChunkOf(i), i*stride))
	}
	time.Sleep(2 * time.Second)
	planned, err := s.Admin().PlanArchive(s.Context(), admin.NewArchive{Volume: "v", KeepCopies: true})
	s.Must(err)
	f.archive()
	return planned.Needs, f.listed().Stored
}

func TestAtLevel8ThePlanAllowsForScatteredData(t *testing.T) {
	sim.TellOn(t, tight.AtLevel(8), admin.NewVolume{Size: 256 * mib, UnitSize: 128 * mib}, func(s *sim.Story) {
		needs, stored := planAndArchive(s, 18, 13*mib)
		known.Bug(s, known.Always, needs < stored*9/10, "the plan takes every row for full")
	})
}

func TestThePlanAllowsForScatteredData(t *testing.T) {
	for name, stride := range map[string]int64{"in one piece": mib, "scattered": 13 * mib} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, tight, admin.NewVolume{Size: 256 * mib, UnitSize: 128 * mib}, func(s *sim.Story) {
				if needs, stored := planAndArchive(s, 18, stride); needs < stored*9/10 || needs > stored*5/4 {
					s.Errorf("it was to need %d bytes, and stores %d", needs, stored)
				}
			})
		})
	}
}

// The clone's secondary is away while the parent's data is copied, and one of those blocks then rots on the only copy.
func TestACloneKeepsTheArchiveThatHasABlocksLastCopy(t *testing.T) {
	tell(t, tight, small, func(f *film) {
		f.archive()
		f.Set("deputy-log", "off") // as if the clone were larger than that log
		f.clone("c")
		units, err := f.Admin().Placement(f.Context(), "c")
		f.Must(err)
		only, away := units[0].Copies[0], units[0].Copies[1]
		flatten := func() error {
			_, err := f.Admin().FlattenVolume(f.Context(), "c", func(admin.Flattening) {})
			return err
		}
		f.kill(away)
		f.ExpectRefusal(flatten(), "on one copy")

		at := mib * slices.IndexFunc(f.holders(), func(name string) bool { return name != only })
		f.Restart(only) // so that neither its memory nor its journal has the block
		time.Sleep(time.Minute)
		f.Rot(only, f.image[at:][:block])
		f.Disk(only).DropCache()
		f.start(away)
		f.Await("the block to be missing", func() bool { s := f.Status(); return s.MissingBytes > 0 && s.Units.Degraded == 0 })
		f.ExpectRefusal(flatten(), "missing 1 block")
		f.LinksOf(away).Handle(wire.KindUsage, func(call *link.Request) { call.Reply(wire.Busy, nil, buf.Buf{}) }) // it alone knows of the block
		f.ExpectRefusal(flatten(), "did not answer")
		f.Restart(away)
		time.Sleep(15 * time.Second)

		c, err := f.TryToOpen("c")
		f.Must(err)
		f.Must(c.Write(f.image[at:][:block], int64(at)))
		f.Must(flatten())
		f.expectAll(c)
	})
}

// The data fills one unit of a stripe, and leaves the others empty.
func TestThePlanAllowsForDataThatIsScatteredInStepWithItsStripe(t *testing.T) {
	const width = 8
	v := admin.NewVolume{Size: 128 * mib, UnitSize: 16 * mib, Striping: admin.Striping{Stripe: mib, StripeWidth: width}}
	sim.TellOn(t, tight, v, func(s *sim.Story) {
		needs, stored := planAndArchive(s, 16, width*mib)
		if needs < stored*9/10 || needs > stored*5/4 {
			s.Errorf("it was to need %d bytes, and stores %d", needs, stored)
		}
	})
}
