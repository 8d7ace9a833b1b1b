package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
)

// deafAt overloads every port for 8 s, and makes the first unit's primary deaf at a time from the start.
// It then writes to every unit once more, and returns the results of all the writes.
func (s *story) deafAt(at time.Duration) []error {
	c := s.connect("w1", "g1")
	s.write(c, '1')
	time.Sleep(2 * time.Second)
	earlier := make(chan []error)
	go func() { earlier <- s.tryOverload(c, 8*time.Second) }()
	time.Sleep(at)
	s.deafen(s.a)
	return append(s.tryAround(c, time.Second), <-earlier...)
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

// servedUnlessLeftAlone wants every write served. It excuses EIO only if the overload has
// first cost the partner of the server that fails a copy, since that unit then has none in reach.
func (s *story) servedUnlessLeftAlone(errs []error) {
	s.Helper()
	decisions, err := s.Admin().Decisions(s.Context(), admin.DecisionFilter{})
	s.must(err)
	alone := slices.ContainsFunc(decisions, func(d admin.Decision) bool {
		who, _, _ := strings.Cut(d.Reason, " may write alone")
		return d.Action == "degrade" && strings.Contains(who, s.a)
	})
	failed := s.countEIO(errs)
	if failed > 0 && !alone {
		s.Fatalf("%d writes got EIO, though every unit had a current copy in reach", failed)
	}
	known.Bug(s, known.Sometimes, failed > 0, fmt.Sprintf("%d writes got EIO, as %s had been left with an only copy", failed, s.a))
}

func TestAServerThatGoesDeafAmongFullPortsFailsNoRequest(t *testing.T) {
	tell(t, spread, func(s *story) { s.servedUnlessLeftAlone(s.deafAt(3500 * time.Millisecond)) })
}

func TestAServerThatGoesDeafAsAnOverloadEndsFailsNoRequest(t *testing.T) {
	tell(t, spread, func(s *story) {
		failed := s.countEIO(s.deafAt(10 * time.Second))
		known.Bug(s, known.Sometimes, failed > 0, fmt.Sprintf("%d writes got EIO before the deaf server was given up", failed))
	})
}
