package snapshots

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestASnapshotIsAReadOnlyExportOfItsOwnSizeEverywhere(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		image := e.edit(change{0, 5 * sim.MiB, 'a'})
		o.snapshot()
		e.edit(change{0, volumeSize, 'b'})
		_, err := s.Admin().ResizeVolume(s.Context(), "v", 2*volumeSize)
		s.Must(err)

		ctx, detach := context.WithCancel(s.Context())
		defer detach()
		ofVolume, err := s.Attach(ctx, "w2", "v")
		s.Must(err)
		ofSnapshot, err := s.Attach(ctx, "w3", "v@s1")
		s.Must(err)
		_, err = s.Attach(ctx, "w4", "v@s2")
		o.expectRefusal(err, "causeway snapshot list v")

		type way struct {
			dial   load.Dialer
			export string
		}
		g1 := s.Dial("w1", "g1")
		for i, w := range []way{{g1, "v@s1"}, {s.Dial("w5", "g3"), "v@s1/tag/wait"}, {ofVolume, "v@s1"}, {ofSnapshot, ""},
			{ofSnapshot, "v@s1/vm/own/1"}} {
			c, err := s.OpenExport(w.dial, w.export)
			s.Must(err)
			got := make([]byte, c.Info().Size)
			s.Must(c.Read(got, 0))
			extents, err := c.Status(5*sim.MiB, sim.MiB)
			s.Must(err)
			if !c.Info().ReadOnly || !bytes.Equal(got, image) || !extents[0].Hole || c.Write(got[:block], 0) == nil {
				s.Fatalf("way %d is writable, or has other data: %d bytes, with the extents %v", i, len(got), extents)
			}
		}
		for i, w := range []way{{g1, "v@"}, {g1, "v@s2"}, {g1, "@s1"}, {g1, "v@s1@s1"}, {ofVolume, "v@"}, {ofVolume, "x@s1"},
			{ofSnapshot, "v"}} {
			if _, err := s.OpenExport(w.dial, w.export); err == nil {
				s.Fatalf("way %d opened %q", i, w.export)
			}
		}
		e.edit(change{0, block, 'c'}) // no reader has taken the volume over
	})
}

func TestAConnectionNeverGetsALaterSnapshotOfItsName(t *testing.T) {
	sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
		o, c := &operator{Story: s}, s.Connect("w9", "g3")
		open := func(b byte) *nbdclient.Client {
			s.Write(c, b)
			s.Must(o.create("a", 0))
			reader, err := s.OpenExport(dial, "v@a/reader"+string(b))
			s.Must(err)
			s.Expect(reader, b)
			return reader
		}
		first := open('1')
		o.delete("a")
		open('2')
		s.ExpectError("a read of the first", first.Read(make([]byte, block), 0), nbd.EIO)
	})
}

func TestASnapshotIsUnderItsVolumesAccessLists(t *testing.T) {
	listed := oneUnit
	listed.Writers, listed.Readers = []string{sim.NetworkOf("w1")}, []string{sim.NetworkOf("w2")}
	sim.Tell(t, listed, func(s *sim.Story) {
		o := &operator{Story: s}
		s.Write(s.Connect("w1", "g1"), '1')
		reader := o.open(o.snapshot())
		s.Expect(reader, '1')
		for _, export := range []string{"v@s1", "v@none"} { // nor may a stranger learn their names
			_, err := s.TryExport("w3", "g1", export)
			o.expectRefusal(err, "access denied")
		}
		_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Writers: listed.Writers, Readers: []string{}})
		s.Must(err)
		s.ExpectError("a read", reader.Read(make([]byte, block), 0), nbd.EPERM)
	})
}

func TestTheListSaysWhatEachHolds(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		for _, size := range []int64{volumeSize, sim.MiB} {
			e.edit(change{0, size, 'a'})
			o.snapshot()
		}
		e.edit(change{0, 4 * sim.MiB, 'b'})
		expect := func(want string) {
			var got string
			for _, p := range o.list() {
				got += fmt.Sprintf("%s %d %d %d;", p.Name, p.Held/sim.MiB, p.Own/sim.MiB, p.LostUnits+p.SilentUnits)
			}
			usage, err := s.Admin().Usage(s.Context(), "v")
			s.Must(err)
			if got = fmt.Sprint(got, usage.Used/sim.MiB); got != want {
				s.Fatalf("the list and the usage are %s, and not %s", got, want)
			}
		}
		expect("s1 1 1 0;s2 4 1 0;11")
		o.delete("s2")
		expect("s1 4 4 0;10")
	})
}

// The leader stops at each moment of the rounds. One of them leaves a hold that no cut ends.
func TestALeaderThatStopsStallsNoWriterForAFrame(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		s.Write(c, '1')
		var longest time.Duration
		for after := time.Duration(0); after < roundsTake; after += roundsTake / 10 {
			taken := make(chan error, 1)
			go func() { taken <- o.create(fmt.Sprint("s", after.Microseconds()), 0) }()
			go func() {
				o.awaitPending()
				time.Sleep(after)
				s.PauseFor(s.Leader(), 150*time.Millisecond)
			}()
			for end := time.Now().Add(400 * time.Millisecond); time.Now().Before(end); time.Sleep(time.Millisecond) {
				began := time.Now()
				s.Write(c, '2')
				longest = max(longest, time.Since(began))
			}
			s.Must(<-taken)
		}
		if longest < 20*time.Millisecond || longest > 35*time.Millisecond {
			s.Fatalf("the longest write took %v", longest)
		}
	})
}
