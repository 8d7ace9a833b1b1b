package admin

import (
	"testing"

	"causeway/internal/cluster"
)

func TestARepeatGetsItsFirstErrorOnceTheNameExists(t *testing.T) {
	calls := []struct {
		op, args string
		want     Code
	}{
		{opScheduleSnapshots.name, `{"volume":"a","hourly":1}`, NotFound},
		{opCreateSnapshot.name, `{"volume":"a","name":"s"}`, NotFound},
		{opDeleteSnapshot.name, `{"volume":"a","name":"s"}`, NotFound},
		{opLockSnapshot.name, `{"volume":"a","name":"s","lock_seconds":9}`, NotFound},
		{opRollBackVolume.name, `{"volume":"a","name":"s"}`, NotFound},
		{opCloneVolume.name, `{"volume":"a","snapshot":"s","name":"b"}`, NotFound},
		{opFlattenVolume.name, `{"name":"a"}`, NotFound},
		{opResizeVolume.name, `{"name":"a","size":1099511627776}`, Refused},
		{opCreateVolume.name, `{"name":"c","size":4096}`, Invalid},
	}
	simulate(t, func(t *testing.T, f *fleet) {
		setOpenVolumes := func(on bool) {
			for _, s := range f.services {
				s.options.OpenVolumes = on
			}
		}
		setOpenVolumes(false)
		var firsts []Error
		for i, c := range calls {
			e := f.callAs(cluster.Nonce(i+1), c.op, c.args).Error
			if e == nil || e.Code != c.want {
				t.Fatalf("%s got %+v, want %s", c.op, e, c.want)
			}
			firsts = append(firsts, *e)
		}
		setOpenVolumes(true)
		f.create("a")
		for i, c := range calls {
			again := f.callAs(cluster.Nonce(i+1), c.op, c.args).Error
			if again == nil || *again != firsts[i] {
				t.Errorf("%s got %#v, and its repeat %#v", c.op, firsts[i], again)
			}
		}
	})
}
