package archives

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

// viewers returns two plain clients, and one behind an attach.
func (f *film) viewers() []*nbdclient.Client {
	dial, detach := f.Socket("w3")
	f.detach = detach
	attached, err := f.OpenExport(dial, f.export)
	f.Must(err)
	return []*nbdclient.Client{f.open("g1"), f.open("g2"), attached}
}

func TestPlaybackMissesNoFrameWhenAServerFails(t *testing.T) {
	for name, fault := range map[string]func(f *film, server string){
		"killed":      func(f *film, server string) { f.kill(server) },
		"power cut":   func(f *film, server string) { f.Must(f.Stop(server, true)) },
		"paused":      func(f *film, server string) { f.PauseFor(server, 2*time.Second) },
		"cut off":     func(f *film, server string) { f.Isolate(true, server) },
		"cut, detour": func(f *film, server string) { f.CutBetween(true, []string{server}, []string{"g1"}) },
		"slow link":   func(f *film, server string) { f.Must(f.Throttle(server, 1<<20)) },
		"slow disk": func(f *film, server string) {
			f.Disk(server).DropCache()
			f.Disk(server).InterceptReads(func(string, int64, int64) error { time.Sleep(300 * time.Millisecond); return nil })
		},
		"wiped": func(f *film, server string) { f.ChangeDisk(server, nil) },
		"flapping": func(f *film, server string) {
			for i := range 10 {
				f.CutBetween(i%2 == 0, []string{server}, []string{"g1", "g2"})
				time.Sleep(300 * time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellArchived(t, wide, func(f *film) {
				before := f.holders()
				longest := f.play(func() { fault(f, before[1]); time.Sleep(4 * time.Second) }, f.viewers()...)
				f.Logf("longest wait %v", longest)
				if longest >= frame || !slices.Equal(f.holders(), before) {
					f.Errorf("the longest wait was %v, and the shards went from %v to %v", longest, before, f.holders())
				}
			})
		})
	}
}

func TestPlaybackGoesOnWhenARackIsLost(t *testing.T) {
	tellArchived(t, tight, func(f *film) {
		rack := f.SameRack(f.holders()[0])
		longest := f.play(func() { f.Isolate(true, rack...); time.Sleep(8 * time.Second) }, f.viewers()...)
		f.Logf("longest wait %v", longest)
		if s := f.Status(); longest >= 100*time.Millisecond || *s.Archives.Spare != 0 || s.Archives.Unreadable != 0 {
			f.Errorf("the longest wait was %v, and the status has %+v", longest, s.Archives)
		}
	})
}

func TestNoFourLostShardsGiveWrongData(t *testing.T) {
	tellArchived(t, tight, func(f *film) {
		c, lost := f.open("g1"), f.holders()[:4]
		f.kill(lost...)
		f.Must(f.Wipe(lost[0])) // it answers, and its store reads what it lacks as zeros
		f.start(lost[0])
		time.Sleep(10 * time.Second)
		if err := f.read(c, 0, block); !f.GaveEIO(err) {
			f.Errorf("a read that cannot be decoded gave %v", err)
		}
		f.Must(f.read(c, 5*mib, mib))
		if s := f.Status(); s.Archives.Unreadable != 1 || s.Serving.State != "failing" || f.verify().UnreadSets != 1 {
			f.Errorf("the status has %+v", s.Archives)
		}
		waiting := f.BeginRead(c, 0, block)
		time.Sleep(5 * time.Second)
		f.start(lost[1])
		f.Must(waiting())
		f.awaitSpare(1)
		f.expectAll(c)
	})
}

func TestBadBlocksInFourShardsAreDecodedAndMended(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		time.Sleep(time.Minute) // for the checkpoints
		for shard := range 4 {
			f.rot(shard*mib + (10+shard)*block)
			f.rot(shard*mib + (20+shard/2)*block)
		}
		f.expectAll(f.viewers()[2])
		f.Await("the mends", func() bool { return f.verify().Sound })
		f.kill(f.holders()[4:7]...)
		f.expectArchive()
	})
}

func TestABlockThatIsBadInFourShardsGivesAnErrorAndNoOtherDoes(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		time.Sleep(time.Minute)
		for shard := range 4 {
			f.rot(shard*mib + 10*block)
		}
		c := f.open("g1")
		if err := f.read(c, 10*block, block); !f.GaveEIO(err) {
			f.Errorf("it gave %v", err)
		}
		f.Must(f.read(c, 11*block, mib-11*block))
		time.Sleep(3 * time.Second)
		if v := f.verify(); v.LostRows != 1 || v.BadBlocks != 4 || !f.Noted("cannot be decoded") {
			f.Errorf("the verification found %+v, and the notes are %v", v, f.Status().Notes)
		}
	})
}

func TestAFencedGatewayHandsAnArchivesReadsOver(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		c := f.open("g1")
		f.CutBetween(true, []string{"g1"}, f.Named("s")[:10])
		longest := f.play(func() {
			f.Await("the fence", func() bool { return len(f.Status().FencedGateways) == 1 })
			served := f.Total("causeway_gateway_forwarded_total")
			time.Sleep(2 * time.Second)
			if f.Total("causeway_gateway_forwarded_total") == served {
				f.Error("no read was handed over")
			}
			f.CutBetween(false, []string{"g1"}, f.Named("s")[:10])
			f.Await("the readmission", func() bool { return len(f.Status().FencedGateways) == 0 })
			time.Sleep(time.Second)
		}, c)
		f.Logf("longest wait %v", longest)
		if longest > time.Second || f.set().Moved != 0 {
			f.Errorf("the longest wait was %v, or a shard moved", longest)
		}
	})
}

func TestAReaderThatLosesAccessIsStoppedThoughItsGatewayIsBehind(t *testing.T) {
	tellArchived(t, tight, func(f *film) {
		c := f.open("g1")
		f.Must(f.read(c, 0, block))
		f.Isolate(true, append(f.Named("m"), "g2")...)
		f.CutBetween(false, f.Named("m"), f.Named("s"))
		f.Must(f.Pause("g1", true))
		_, _ = f.Admin().SetAccess(f.Context(), admin.Access{Name: "v", Readers: []string{cluster.Nobody}}) // it is pending on g1
		time.Sleep(2 * time.Second)
		outcome := f.BeginRead(c, 0, block)
		f.Must(f.Pause("g1", false))
		if outcome() == nil {
			f.Error("it could still read")
		}
	})
}
