package store

import (
	"errors"
	"testing"
	"testing/synctest"

	"causeway/internal/base/disk"
)

func TestAReservationKeepsItsSpaceUntilItIsUsedOrReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, disk.NewMem(1), Options{Capacity: chunkSize})
		first, second := write(1, 0, ChunkBlocks, 1), write(2, 0, ChunkBlocks, 2)

		reservation, err := s.Reserve(first)
		must(t, err)
		if err := s.Submit(second); !errors.Is(err, ErrNoSpace) {
			t.Fatalf("another write has taken the reserved space: %v", err)
		}
		if _, err := s.Reserve(second); !errors.Is(err, ErrNoSpace) {
			t.Fatalf("the space was reserved twice: %v", err)
		}

		s.Release(reservation)
		second.Reservation, err = s.Reserve(second)
		must(t, err)
		do(t, s, second)
		holds(t, s, second)
		synctest.Wait()
		if promised := s.space.promised.Load(); promised != 0 {
			t.Errorf("%d bytes are still promised", promised)
		}
	})
}

func TestAnInvalidOpGetsNoReservation(t *testing.T) {
	s := open(t, disk.NewMem(1), Options{})
	if _, err := s.Reserve(write(1, chunkSize-blockSize, 2, 1)); !errors.Is(err, ErrInvalid) {
		t.Errorf("a write across two chunks gives %v", err)
	}
}
