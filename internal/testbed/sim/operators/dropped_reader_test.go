package operators

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestANewLeaderSaysWhoCanStillGetIn(t *testing.T) {
	for name, dropReader := range map[string]func(*sim.Story) ([]admin.Admission, error){
		"from a list": func(s *sim.Story) ([]admin.Admission, error) {
			changed, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Writers: []string{"10.0.0.0/8"}})
			return changed.StillAdmitted, err
		},
		"from a group": func(s *sim.Story) ([]admin.Admission, error) {
			changed, err := s.Admin().SetGroup(s.Context(), admin.GroupMembers{Name: "interns", LetWrite: true})
			return changed.StillAdmitted, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				_, err := s.Admin().SetGroup(s.Context(), admin.GroupMembers{Name: "interns", Members: []string{"w1"}})
				s.Must(err)
				_, err = s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Writers: []string{"10.0.0.0/8"}, Readers: []string{"@interns"}})
				s.Must(err)
				first, servers := s.Leader(), s.Named("s")
				s.Isolate(true, servers...) // the command commits, and waits for them
				time.AfterFunc(time.Second, func() { s.Isolate(true, first) })
				time.AfterFunc(6*time.Second, func() { s.Isolate(false, servers...) })
				still, err := dropReader(s)
				s.Must(err)
				if len(still) == 0 {
					s.Fatal("nothing says that w1 can now write")
				}
			})
		})
	}
}
