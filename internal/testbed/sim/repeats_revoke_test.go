package sim

import (
	"encoding/json"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
)

func TestARepeatedRevocationHasItsFirstMark(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		revoke := func(call admin.Call) (r admin.Revoked) {
			call.Op, call.Args = "revoke", []byte(`{"names": ["edit1"]}`)
			reply, err := s.runningManagers()[0].service.Call(s.Context(), call)
			if s.must(err); reply.Error != nil {
				s.Fatal(reply.Error)
			}
			s.must(json.Unmarshal(reply.Result, &r))
			return r
		}
		first, second := revoke(admin.Call{ID: 7}), revoke(admin.Call{ID: 8})
		again := revoke(admin.Call{ID: 7})
		if again.Epoch != first.Epoch || again.Mark == second.Mark {
			s.Errorf("the repeat of %+v got %+v, after %+v", first, again, second)
		}
		known.Bug(s, known.Always, again.Mark != first.Mark, "the repeat has another mark")
	})
}
