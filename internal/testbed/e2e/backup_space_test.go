package e2e

import (
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
)

func TestARestoreThatCannotFitIsRefusedAtTheStart(t *testing.T) {
	// Each server takes new data up to 448 MiB.
	r := newRigWith(t, lab.Options{Managers: 1, Racks: 2, Servers: 2, Gateways: 1, Capacity: 512 << 20})
	v := vault{rig: r, address: t.TempDir()}
	const size, step = 240 << 20, 16 << 20
	r.do("volume create masters --size 240MiB")
	for offset := int64(0); offset < size; offset += step {
		r.scribble("masters", offset, step)
	}
	backupAnswer[any](v, "create masters")
	r.until("the servers' reports", func() bool {
		c, err := r.Admin.Capacity(t.Context(), admin.CapacityOptions{})
		return err == nil && c.Used >= 2*size
	})

	v.refuses("restore masters --as back", "s1 needs 240 MiB and has 20")
	if left := v.halfRestored(); len(left) > 0 {
		t.Fatalf("it left %s", left[0].Name)
	}
	r.do("volume create other --size 16MiB")
	r.scribble("other", 0, step)
}
