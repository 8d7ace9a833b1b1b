package store

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
)

// nearlyFull has two chunks of one block each, and space for one more chunk.
func nearlyFull(t *testing.T) (*disk.Mem, *Store) {
	m := disk.NewMem(1)
	s := open(t, m, Options{})
	do(t, s, write(1, 0, 1, 1), write(1, chunkSize, 1, 2))
	time.Sleep(time.Minute)
	m.SetCapacity(m.Used() + chunkSize)
	return m, s
}

func TestAClaimedWriteEndsThoughAnotherProgramThenFillsTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s := nearlyFull(t)
		op := write(1, blockSize, ChunkBlocks-1, 3)

		must(t, s.Claim(1, 0, Span(1, ChunkBlocks-1)))
		m.SetCapacity(m.Used())
		time.Sleep(time.Second)
		do(t, s, op)

		holds(t, s, op)
		holds(t, s, write(1, 0, 1, 1))
	})
}

func TestAClaimIsRefusedIfAnotherProgramTakesTheBallastThatIsCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s := nearlyFull(t)
		m.SetCapacity(m.Used() - minBallast)

		err := s.Claim(1, 1, Span(1, stagedBlocks))

		if !errors.Is(err, ErrNoSpace) {
			t.Errorf("the claim gives %v", err)
		}
		if usage := s.Usage(); usage.Spent || usage.Waits {
			t.Errorf("the claim has left nothing for overwrites: %+v", usage)
		}
	})
}
