package operators

import (
	"encoding/json"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestARepeatedRevocationHasItsFirstMarkOrNone(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		revoke := func(call admin.Call) (r admin.Revoked) {
			call.Op, call.Args = "revoke", []byte(`{"names": ["edit1"]}`)
			reply, err := s.RunningManagers()[0].Service.Call(s.Context(), call)
			if s.Must(err); reply.Error != nil {
				s.Fatal(reply.Error)
			}
			s.Must(json.Unmarshal(reply.Result, &r))
			return r
		}
		first, second := revoke(admin.Call{ID: 7}), revoke(admin.Call{ID: 8})
		again := revoke(admin.Call{ID: 7})
		if again.Epoch != first.Epoch || again.Mark != "" || first.Mark == "" || first.Mark == second.Mark {
			s.Errorf("the repeat of %+v got %+v, after %+v", first, again, second)
		}
		if last := revoke(admin.Call{ID: 8}); last.Mark != second.Mark {
			s.Errorf("the repeat of %+v got %+v", second, last)
		}
	})
}
