package operators

import (
	"fmt"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func makeGroup(s *sim.Story, name string, members ...string) admin.GroupChange {
	s.Helper()
	changed, err := s.Admin().SetGroup(s.Context(), admin.GroupMembers{Name: name, Members: members})
	s.Must(err)
	return changed
}

func expectOnlyReads(s *sim.Story, workstation string) {
	s.Helper()
	c, detach := s.ConnectByAttach(workstation)
	defer detach()
	defer c.Disconnect(s.Context())
	s.Expect(c, 0)
	if c.Write(sim.BlockOf('1'), 0) == nil {
		s.Errorf("%s wrote", workstation)
	}
}

func TestAGroupOfReadersCannotWrite(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		makeGroup(s, "staff", "w1", "w2")
		makeGroup(s, "interns", "w1")
		v := s.EditAccess(admin.AccessEdit{AddWriters: []string{"@staff"}, AddReaders: []string{"@interns"}})
		expectOnlyReads(s, "w1")
		if fmt.Sprint(v.Overruled) != "[w1]" {
			s.Errorf("the answer says that %q may only read", v.Overruled)
		}
	})
}

func TestAReaderThatIsRemovedCannotWrite(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		makeGroup(s, "staff", "w1", "w2")
		s.EditAccess(admin.AccessEdit{AddWriters: []string{"@staff"}, AddReaders: []string{"w1"}})
		removal := admin.AccessEdit{Name: "v", Remove: []string{"w1"}, Force: true}
		_, err := s.Admin().EditAccess(s.Context(), removal)
		s.ExpectRefusal(err, "let it write by the entry @staff")
		expectOnlyReads(s, "w1")

		still := makeGroup(s, "staff", "w2").StillAdmitted
		if fmt.Sprint(still) != "[w1 can read v by the entry w1]" {
			s.Errorf("once it has left the writers, the answer says %v", still)
		}
		if still = s.EditAccess(removal).StillAdmitted; len(still) > 0 {
			s.Errorf("once it has left both lists, the answer says %v", still)
		}
	})
}
