package admin

import "testing"

func TestASwitchThatIsLeftOutIsNotTakenForOff(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		must(f.CreateVolume(t.Context(), NewVolume{Name: "v", Size: 4096, Shared: true}))(t)
		for _, c := range []struct {
			op, args string
			valid    bool
		}{
			{"drain", `{"name":"s1"}`, false},
			{"drain", `{"name":"s1","on":null}`, false},
			{"drain", `{"name":"s1","on":false}`, true},
			{"pause-moves", ``, false},
			{"rebalance", `{}`, false},
			{"maintenance", `{"name":null,"on":true}`, false},
			{"maintenance", `{"name":"s1","on":true} {"on":false}`, false},
			{"maintenance", `{"on":true}`, true},
			{"maintenance", `{"Name":"","On":false}`, true},
			{"set-shared", `{"name":"v"}`, false},
			{"set-shared", `{"name":"v","shared":false}`, true},
		} {
			reply := must(f.services["m1"].Call(t.Context(), Call{Op: c.op, Args: []byte(c.args)}))(t)
			if invalid := reply.Error != nil && reply.Error.Code == Invalid; invalid == c.valid {
				t.Errorf("%s %s: the error is %v", c.op, c.args, reply.Error)
			}
		}
	})
}
