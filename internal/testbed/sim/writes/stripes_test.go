package writes

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/frontend"
	"causeway/internal/testbed/sim"
)

// Writes, trims, reads and block status at any byte agree with a plain copy, while the volume grows through three groups.
func TestAStripedVolumeBehavesAsOneRangeOfBytes(t *testing.T) {
	v := admin.NewVolume{Size: 3*sim.MiB + 512, UnitSize: 4 * sim.MiB, Striping: admin.Striping{Stripe: 2 * sim.MiB, StripeWidth: 3}}
	sim.Tell(t, v, func(s *sim.Story) {
		r := rand.New(rand.NewPCG(1, 1))
		var want []byte
		for _, size := range []int64{v.Size, 9 * sim.MiB, 12 * sim.MiB, 27*sim.MiB + 1024} {
			_, err := s.Admin().ResizeVolume(s.Context(), "v", size)
			s.Must(err)
			want = append(want, make([]byte, size-int64(len(want)))...)
			c := s.Connect("w1", "g1")
			for step := range 30 {
				offset := r.Int64N(size)
				part := want[offset:min(offset+1+r.Int64N(1<<(10+2*r.IntN(8))), size)]
				if step%2 == 0 {
					_, _ = rand.NewChaCha8([32]byte{byte(step), byte(size >> 20)}).Read(part)
					s.Must(c.Write(part, offset))
				} else {
					clear(part)
					s.Must(c.Zero(offset, int64(len(part))))
				}
				from := r.Int64N(size) / cluster.BlockSize * cluster.BlockSize
				extents, err := c.Status(from, size-from)
				s.Must(err)
				expectExtents(s, extents, want[from:])
			}
			got := make([]byte, size)
			s.Must(c.Read(got, 0))
			if !bytes.Equal(got, want) {
				s.Fatalf("at a size of %d, the volume has other bytes than were written", size)
			}
			c.Disconnect(s.Context())
		}
	})
}

// expectExtents checks that the holes are exactly the blocks of zeros, as far as the extents go.
func expectExtents(s *sim.Story, extents []frontend.Extent, rest []byte) {
	for _, e := range extents {
		for block := range slices.Chunk(rest[:e.Length], cluster.BlockSize) {
			if zeros := bytes.Count(block, []byte{0}) == len(block); zeros != e.Hole {
				s.Fatalf("%+v is wrong, %d bytes before the end", e, len(rest))
			}
		}
		rest = rest[e.Length:]
	}
}

// mkfs trims a whole volume, and a backup maps it. Neither may take a step for each run.
func TestALargeTrimOrMapTakesOneStepInEachUnit(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 2 << 30, UnitSize: 1 << 30, Striping: admin.Striping{Stripe: sim.MiB}}, func(s *sim.Story) {
		s.FailDeputies()
		c := s.Connect("w1", "g1")
		s.Write(c, 'a')
		s.Must(c.Write([]byte{'b'}, 2<<30-sim.MiB))
		s.Must(c.Zero(0, 2<<30-sim.MiB))
		extents, err := c.Status(0, 2<<30)
		s.Must(err)
		want := []frontend.Extent{{Length: 2<<30 - sim.MiB, Hole: true}, {Length: 4096}, {Length: sim.MiB - 4096, Hole: true}}
		if !slices.Equal(extents, want) {
			s.Errorf("the map is %v", extents)
		}
		s.Must(s.Kill(s.B))
		s.Write(c, 'c')
		if floor := s.Floor(); floor.Seq == 0 || floor.Seq > 5 {
			s.Errorf("after one write and one trim, the first unit's head is %v", floor)
		}
	})
}
