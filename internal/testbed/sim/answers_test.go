package sim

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
)

func TestOnlyATrimMakesHolesOfPartsOfBlocks(t *testing.T) {
	eitherWay(t, admin.NewVolume{}, func(s *story, dial load.Dialer) {
		c := s.open(dial)
		expect := func(after string, hole bool) {
			s.Helper()
			for at := int64(0); at < 3<<20; at += 1 << 20 {
				extents, err := c.Status(at, 1<<20)
				if s.must(err); !slices.Equal(extents, []frontend.Extent{{Length: 1 << 20, Hole: hole}}) {
					s.Fatalf("after %s, the extents at %d are %v", after, at, extents)
				}
			}
		}
		const from, length = 512, 3<<20 - 1024
		s.must(c.Do(&nbdclient.Request{Command: proto.CmdWriteZeroes, Flags: proto.FlagNoHole, Offset: from, Length: length}))
		expect("a zeroing that forbids holes", false)
		s.must(c.Write(make([]byte, length), from))
		expect("a write of zeros", false)
		s.must(c.Zero(from, length))
		expect("a trim", true)
	})
}

func TestADeletedVolumeGivesAnIOErrorToAFirstRequest(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		reader, writer := s.connect("w1", "g1"), s.connect("w2", "g1")
		_, err := s.Admin().DeleteVolume(s.Context(), s.volume(), admin.DeleteOptions{Force: true})
		s.must(err)
		time.Sleep(time.Second)
		s.expectUnavailable(reader)
		s.expectError("a write", writer.Write(blockOf('1'), 0), nbd.EIO)
	})
}

func TestAnAttachWritesOnAfterAnUndeleteThoughANamesakeWasOpened(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		_, err := s.Admin().DeleteVolume(s.Context(), s.volume(), admin.DeleteOptions{Force: true})
		s.must(err)
		_, err = s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: 4 << 20})
		s.must(err)
		s.connect("w1+b", "w1").Disconnect(s.Context())
		_, err = s.Admin().DeleteVolume(s.Context(), s.volume(), admin.DeleteOptions{Force: true, Now: true})
		s.must(err)
		_, err = s.Admin().UndeleteVolume(s.Context(), admin.Undeletion{Name: "v"})
		s.must(err)
		time.Sleep(2 * time.Second)
		s.expect(c, '1')
		s.write(c, '2')
	})
}
