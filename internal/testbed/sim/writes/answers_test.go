package writes

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestOnlyATrimMakesHolesOfPartsOfBlocks(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		expect := func(after string, hole bool) {
			s.Helper()
			for at := int64(0); at < 3<<20; at += 1 << 20 {
				extents, err := c.Status(at, 1<<20)
				if s.Must(err); !slices.Equal(extents, []frontend.Extent{{Length: 1 << 20, Hole: hole}}) {
					s.Fatalf("after %s, the extents at %d are %v", after, at, extents)
				}
			}
		}
		const from, length = 512, 3<<20 - 1024
		s.Must(c.Do(&nbdclient.Request{Command: proto.CmdWriteZeroes, Flags: proto.FlagNoHole, Offset: from, Length: length}))
		expect("a zeroing that forbids holes", false)
		s.Must(c.Write(make([]byte, length), from))
		expect("a write of zeros", false)
		s.Must(c.Zero(from, length))
		expect("a trim", true)
	})
}

func TestADeletedVolumeGivesAnIOErrorToAFirstRequest(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		reader, writer := s.Connect("w1", "g1"), s.Connect("w2", "g1")
		_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{Force: true})
		s.Must(err)
		time.Sleep(time.Second)
		s.ExpectUnavailable(reader)
		s.ExpectError("a write", writer.Write(sim.BlockOf('1'), 0), nbd.EIO)
	})
}

func TestAnAttachWritesOnAfterAnUndeleteThoughANamesakeWasOpened(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{Force: true})
		s.Must(err)
		_, err = s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: 4 << 20})
		s.Must(err)
		s.Connect("w1+b", "w1").Disconnect(s.Context())
		_, err = s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{Force: true, Now: true})
		s.Must(err)
		_, err = s.Admin().UndeleteVolume(s.Context(), admin.Undeletion{Name: "v"})
		s.Must(err)
		time.Sleep(2 * time.Second)
		s.Expect(c, '1')
		s.Write(c, '2')
	})
}
