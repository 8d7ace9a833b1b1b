package policy

import (
	"strings"
	"testing"

	"causeway/internal/control/placement"
)

func TestStatusNamesTheSetAsideCopyThatKeepsAUnitOnOne(t *testing.T) {
	s := &script{}
	do := func(lines ...string) {
		for _, line := range lines {
			s.do(t, strings.Fields(line))
		}
	}
	do("cluster 2 4 1 1")
	unit := func() *placement.Unit { return s.state.UnitsOf(1)[0] }
	stays, occupiedServer := unit().Primary, s.state.Name(unit().Secondary)
	do("kill " + occupiedServer)
	s.must(&placement.Command{DiskLost: occupiedServer, Confirmed: &placement.Confirmed{KeepCopies: true}})
	do("run 1m", "start "+occupiedServer, "run 1m")
	next := s.state.Name(unit().Other(stays))
	do("kill "+next, "run 10s", "disk-lost "+next, "run 1m", "status")
	if said := s.out.String(); !strings.Contains(said, "`causeway node discard-aside "+occupiedServer+"`") || strings.Contains(said, "no other server") {
		t.Errorf("with %s up, and the unit %+v, status says:\n%s", occupiedServer, unit(), said)
	}
}
