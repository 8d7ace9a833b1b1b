package copies

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/testbed/sim"
)

func TestADeputysLogRepairsABlockThatHasRottedOnTheOnlyCopy(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Stop(s.B, true))
		s.Write(c, '2')
		s.Deputy()
		time.Sleep(time.Minute)
		s.Rot(s.A, sim.BlockOf('2'))
		s.Restart(s.A)
		s.Must(s.Start(s.B))
		time.Sleep(30 * time.Second)
		s.Expect(c, '2')
		s.Whole()
	})
}

// No checksum is left for a block to fit, so the chunk's version must show that the log has its last write.
func TestADeputysLogGivesTheLastWriteOfBlocksWhoseChecksumsHaveRotted(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		const block = 4096
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Stop(s.B, true))
		s.Must(c.Write(bytes.Repeat([]byte{'2'}, 3*block), 0))
		s.Must(c.Write(sim.BlockOf('3'), block))
		s.Must(c.Write([]byte("part"), 2*block+100))
		time.Sleep(time.Minute) // so that the store's journal no longer has them
		s.Deputy()
		s.SpoilChecksums()

		want := bytes.Join([][]byte{sim.BlockOf('2'), sim.BlockOf('3'), sim.BlockOf('2')}, nil)
		copy(want[2*block+100:], "part")
		got := make([]byte, len(want))
		if s.Must(c.Read(got, 0)); !bytes.Equal(got, want) {
			s.Fatal("the blocks are not as they were last written")
		}
		s.Must(s.Start(s.B))
		s.Whole()
	})
}

// rotInLog damages the deputy's entry of a block.
func rotInLog(s *sim.Story, b byte) {
	s.Helper()
	deputy := s.Disk(s.Deputy())
	for _, file := range s.DeputyFiles(s.Deputy()) {
		log, err := disk.ReadFile(deputy, file)
		s.Must(err)
		if at := bytes.Index(log, sim.BlockOf(b)); at >= 0 && deputy.FlipBit(file, int64(at)+99) {
			deputy.DropCache()
			return
		}
	}
	s.Fatalf("the log has no block of %q", b)
}

func TestADeputysLogGivesNoEarlierWriteForOneThatHasRottedThereToo(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Stop(s.B, true))
		s.Write(c, '2')
		s.Write(c, '3')
		s.Must(c.Write(sim.BlockOf('z'), 4096))
		time.Sleep(time.Minute)
		rotInLog(s, '3')
		s.Rot(s.A, sim.BlockOf('3'))
		s.Disk(s.A).DropCache()
		s.Must(s.Start(s.B))
		time.Sleep(30 * time.Second)
		s.ExpectAt(c, map[int64]byte{0: sim.Failing, 4096: 'z'})
	})
}

// The chunk's version keeps moving, and most of the log is writes that later ones have replaced.
func TestADeputysLogRepairsBlocksWhileTheirChunkIsWritten(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		const block, cold = 4096, 16
		c, want := s.Connect("w1", "g1"), map[int64]byte{}
		outdate := s.OutdateLater(s.B, func() { s.Write(c, '1') })
		s.Must(s.Stop(s.B, true))
		for _, b := range []byte("abc") {
			for at := int64(0); at < cold*block; at += block {
				s.Must(c.Write(sim.BlockOf(b), at))
				want[at] = b
			}
		}
		s.Deputy()
		time.Sleep(time.Minute)
		s.SpoilChecksums()
		s.Rot(s.A, sim.BlockOf('c'))
		s.Disk(s.A).DropCache()

		outdate()
		s.Must(s.Start(s.B))
		for i := 0; i < 200 || s.Unit().Degraded; i++ {
			at, b := int64(cold/2+i%cold)*block, byte('d'+i%20)
			s.Must(c.Write(sim.BlockOf(b), at))
			want[at] = b
			time.Sleep(5 * time.Millisecond)
		}
		s.Whole()
		s.Must(s.Kill(s.A))
		s.ExpectAt(c, want)
	})
}
