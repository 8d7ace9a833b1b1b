package operators

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/storage/server"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

func TestADeadServerIsNotUpWhileTheManagersStall(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.HangLog(true)
		s.Must(s.Kill(s.B))
		time.Sleep(40 * time.Second)
		if dead, alive := s.StateOf(s.B), s.StateOf(s.A); dead != "silent" || alive != "up" {
			s.Errorf("the dead server is %s, and its partner %s", dead, alive)
		}
		soleIncident(s, "could decide nothing", "is not known")
	})
}

func TestABlamedServerIsNotUp(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.CutBetween(true, []string{s.A}, s.Named("g"))
		s.Await("the blame", func() bool { return s.StateOf(s.A) == "blamed" })
		s.CutBetween(false, []string{s.A}, s.Named("g"))
		s.Await("its end", func() bool { return s.StateOf(s.A) == "up" })
	})
}

func TestTheCheckRefusesWhatAStartWouldMeet(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		time.Sleep(2 * time.Second)
		if _, err := server.CheckDirectory(s.Disk(s.A), s.B); err == nil {
			s.Error("another server's folder passes")
		}
		own, err := server.CheckDirectory(s.Disk(s.B), s.B)
		s.Must(err)
		expect := func(want string, change func(*wire.Check)) {
			s.Helper()
			c := wire.Check{Site: wire.Site{Address: s.Address(s.B)}, Disk: new(*own)}
			change(&c)
			refusal, err := link.Ask[wire.Check, string](s.Context(), s.LinksOf(s.B).Peer(s.Leader(), link.Bulk), wire.KindCheckRack, c)
			if s.Must(err); !strings.Contains(refusal, want) || want == "" && refusal != "" {
				s.Errorf("got %q, want %q", refusal, want)
			}
		}
		expect("", func(*wire.Check) {})
		expect("", func(c *wire.Check) { c.Addr += "0" })
		expect("", func(c *wire.Check) { c.Disk = &wire.CheckedDisk{} })
		expect("would share a rack", func(c *wire.Check) { c.Rack = s.Address(s.A).Rack })
		expect("another cluster", func(c *wire.Check) { c.Disk.Cluster++ })
		expect("would displace it", func(c *wire.Check) { c.Addr, c.Disk = c.Addr+"0", &wire.CheckedDisk{} })
	})
}

func TestAGatewaysVerdictNamesItsClientsVolumes(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Create(admin.NewVolume{Name: "idle", Size: sim.MiB, Open: true})
		s.Create(admin.NewVolume{Name: "read", Size: sim.MiB, Open: true})
		reader, err := s.TryExport("w2", "g2", "read")
		s.Must(err)
		defer reader.Close()
		time.Sleep(2 * time.Second)
		c := s.Connect("w1", "g2")
		s.Write(c, '1')
		s.Isolate(true, "g2")
		s.ExpectUnavailable(c)
		verdicts, want := s.Status().Verdicts, []string{"read", "v"}
		if len(verdicts) != 1 || !slices.Equal(verdicts[0].Volumes, want) {
			s.Fatalf("the verdicts are %+v", verdicts)
		}
		e, err := s.Admin().Explain(s.Context(), verdicts[0].Epoch)
		if s.Must(err); !slices.Equal(e.Volumes, want) {
			s.Errorf("its explanation names %v", e.Volumes)
		}
	})
}

func TestUseThatIsUnknownIsNotShownAsZero(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Fill(s.Connect("w1", "g1"), 4, '1')
		time.Sleep(5 * time.Second)
		expectUnknown := func(want bool) {
			s.Helper()
			nodes, err := s.Admin().Nodes(s.Context())
			s.Must(err)
			for _, n := range nodes {
				if n.UseUnknown != (want && (n.Name == s.A || n.Name == s.B)) {
					s.Errorf("got %+v", n)
				}
			}
			room, err := s.Admin().Capacity(s.Context(), admin.CapacityOptions{})
			s.Must(err)
			usage, err := s.Admin().Usage(s.Context(), "v")
			if s.Must(err); room.UseUnknown != want || usage.UseUnknown != want || s.Status().UseUnknown != want {
				s.Errorf("got %+v for the cluster, and %+v for the volume", room.Room, usage)
			}
		}
		expectUnknown(false)
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		s.Restart(s.Named("m")...)
		time.Sleep(5 * time.Second)
		expectUnknown(true)
	})
}

func TestAVolumeThatGetsENOSPCIsFlagged(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 256 << 20, UnitSize: 256 << 20}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		if units := s.Volume().Units; units.Full != 0 {
			s.Errorf("with room, its units are %+v", units)
		}
		for _, name := range s.Named("s") {
			s.Disk(name).SetCapacity(s.Disk(name).Used())
		}
		time.Sleep(30 * time.Second)
		for at := int64(sim.MiB); c.Write(sim.ChunkOf(0), at) == nil; {
			at += sim.MiB
		}
		time.Sleep(10 * time.Second)
		if units := s.Volume().Units; units.Full != 1 {
			s.Errorf("its units are %+v", units)
		}
	})
}
