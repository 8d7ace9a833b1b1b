package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
)

// deafAt overloads every port for 8 s, and makes the first unit's primary deaf at a time from the start.
// It then writes to every unit once more, and returns the results of both rounds of writes.
func (s *story) deafAt(at time.Duration) (later, earlier []error) {
	c := s.connect("w1", "g1")
	s.write(c, '1')
	time.Sleep(2 * time.Second)
	overloaded := make(chan []error)
	go func() { overloaded <- s.tryOverload(c, 8*time.Second) }()
	time.Sleep(at)
	s.deafen(s.a)
	later = s.tryAround(c, time.Second)
	return later, <-overloaded
}

// countEIO allows no other error.
func (s *story) countEIO(errs []error) (n int) {
	s.Helper()
	for _, err := range errs {
		if errors.Is(err, nbd.EIO) {
			n++
		} else {
			s.must(err)
		}
	}
	return n
}

// servedUnlessLeftAlone wants every write of some rounds of tryAround served. It excuses EIO only on a unit
// that the overload has left with one current copy, on the server that then fails.
func (s *story) servedUnlessLeftAlone(rounds ...[]error) {
	s.Helper()
	units, err := s.Admin().Placement(s.Context(), "v")
	s.must(err)
	for _, errs := range rounds {
		for i, err := range errs {
			u := units[i%len(units)]
			if alone := u.Degraded && u.Copies[0] == s.a; err != nil && !alone {
				s.Errorf("write %d failed, though %s had not the only current copy of %+v: %v", i, s.a, u, err)
			}
		}
	}
	failed := s.countEIO(slices.Concat(rounds...))
	known.Bug(s, known.Sometimes, failed > 0, fmt.Sprintf("%d writes got EIO, as %s had been left with an only copy", failed, s.a))
}

func TestAServerThatGoesDeafAmongFullPortsFailsNoRequest(t *testing.T) {
	tell(t, spread, func(s *story) { s.servedUnlessLeftAlone(s.deafAt(3500 * time.Millisecond)) })
}

func TestAServerThatGoesDeafAsAnOverloadEndsFailsNoRequest(t *testing.T) {
	tell(t, spread, func(s *story) {
		failed := s.countEIO(slices.Concat(s.deafAt(10 * time.Second)))
		known.Bug(s, known.Sometimes, failed > 0, fmt.Sprintf("%d writes got EIO before the deaf server was given up", failed))
	})
}
