package admin

import "testing"

func TestASwitchThatIsLeftOutIsNotTakenForOff(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		must(f.CreateVolume(t.Context(), NewVolume{Name: "v", Size: 4096, Shared: true, Open: true}))(t)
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

func TestANewVolumeIsOpenOnlyIfToldTo(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		for args, valid := range map[string]bool{
			`"name":"a"`:                                 false,
			`"name":"b","open":false,"writers":null`:     false,
			`"name":"c","writers":[]`:                    false,
			`"name":"d","open":true,"readers":["edit1"]`: false,
			`"name":"e","open":true`:                     true,
			`"name":"f","readers":["edit1"]`:             true,
		} {
			e := f.callAs(0, opCreateVolume.name, `{"size":4096,`+args+`}`).Error
			if valid != (e == nil) || !valid && e.Code != Invalid {
				t.Errorf("%s: the error is %v", args, e)
			}
		}
		if volumes := must(f.Volumes(t.Context()))(t); len(volumes) != 2 {
			t.Errorf("the volumes are %+v", volumes)
		}
	})
}
