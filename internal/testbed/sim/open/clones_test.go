package open

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func cloneAs(s *sim.Story, name string) admin.Unit {
	_, err := s.Admin().CloneVolume(s.Context(), admin.NewClone{Volume: "v", Snapshot: "s", Name: name})
	s.Must(err)
	units, err := s.Admin().Placement(s.Context(), name)
	s.Must(err)
	return units[0]
}

func takeSnapshot(s *sim.Story) {
	_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "s"})
	s.Must(err)
}

// orphan returns a connection to a clone that has written its first block, and whose parent's servers are dead.
func orphan(s *sim.Story, connect func(volume string) *nbdclient.Client) *nbdclient.Client {
	takeSnapshot(s)
	for i := range 30 {
		name := fmt.Sprint("clone", i)
		if copies := cloneAs(s, name).Copies; slices.Contains(copies, s.A) || slices.Contains(copies, s.B) {
			continue
		}
		c := connect(name)
		s.Write(c, 'c')
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		time.Sleep(3 * time.Second)
		s.Expect(c, 'c')
		return c
	}
	s.Fatal("every clone shares a server with its parent")
	return nil
}

func TestAClonesOwnBlocksDoNotWaitForItsParent(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 64 * sim.MiB, UnitSize: 64 * sim.MiB}, func(s *sim.Story) {
		ctx, detach := context.WithCancel(s.Context())
		defer detach()
		c := orphan(s, func(volume string) *nbdclient.Client {
			socket, err := s.Attach(ctx, "w1", volume)
			s.Must(err)
			c, err := s.OpenExport(socket, volume)
			s.Must(err)
			s.Cleanup(c.Close)
			return c
		})
		for i := range int64(40) {
			s.BeginRead(c, (i+1)*sim.MiB, sim.MiB)
		}
		var longest time.Duration
		for end := time.Now().Add(sim.Deadline); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			began := time.Now()
			s.GaveEIO(c.Read(make([]byte, 4096), 0)) // a long wait may end so
			longest = max(longest, time.Since(began))
		}
		known.Bug(s, known.Always, longest > 5*time.Second, fmt.Sprint("a read took ", longest))
	})
}

func TestAClonesQueuedWriteFailsByItsDeadline(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := orphan(s, func(volume string) *nbdclient.Client { return open(s, "w1", "g1", volume+"/t") })
		s.BeginWrite(c, sim.MiB, 512, '1')
		time.Sleep(2 * time.Second)
		began := time.Now()
		if !s.GaveEIO(c.Write(make([]byte, 512), sim.MiB)) {
			s.Fatal("the write did without the parent")
		}
		took := time.Since(began)
		known.Bug(s, known.Always, took > sim.Deadline+5*time.Second, fmt.Sprint("its error came after ", took))
	})
}

func TestFlatteningGoesOnBesideLossyGateways(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 6}, sim.Spread, func(s *sim.Story) {
		s.Fill(s.Connect("w1", "g1"), 24, '1')
		takeSnapshot(s)
		cloneAs(s, "clone")
		for _, name := range s.Besides("g", "g1") {
			s.Net.Lose(name, 0.6)
		}
		_, err := s.Admin().FlattenVolume(s.Context(), "clone", func(admin.Flattening) {})
		if err != nil {
			s.ExpectRefusal(err, "no gateway could copy")
		}
		s.Expect(open(s, "w2", "g1", "clone"), '1')
		known.Bug(s, known.Always, err != nil, "it gave up beside a sound gateway")
	})
}
