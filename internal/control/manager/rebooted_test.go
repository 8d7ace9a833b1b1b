package manager

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// joinOnSystem starts a server in one boot of the system that all such servers have.
func (f *fleet) joinOnSystem(name, rack string, boot uint64) error {
	a := addressOf(name, cluster.Server)
	a.Rack = rack
	return f.join(a, wire.Join{System: 7, Kernel: boot}, nil)
}

func TestAMachineIsKnownBeforeItsServerIsFoundDown(t *testing.T) {
	for name, managersToo := range map[string]bool{"it reboots alone": false, "the managers reboot too": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(f *fleet) {
				if err := f.joinOnSystem("first", "r1", 1); err != nil {
					t.Fatal(err)
				}
				time.Sleep(3 * time.Second)
				f.crash("first")
				if managersToo {
					f.crashAll()
					for _, a := range f.addresses {
						f.startManager(a)
					}
				}
				if err := f.joinOnSystem("second", "r2", 3); err == nil || !strings.Contains(err.Error(), "set its rack to r1") {
					t.Errorf("a server on the same machine joins another rack: %v", err)
				}
				if err := f.joinOnSystem("third", "r1", 3); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestACloneOfARunningServersSystemIsRefusedInAnotherRackAtOnce(t *testing.T) {
	simulate(t, func(f *fleet) {
		if err := f.joinOnSystem("first", "r1", 1); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		if err := f.joinOnSystem("clone", "r2", 3); err == nil || !strings.Contains(err.Error(), "/etc/machine-id of its own") {
			t.Errorf("its join gives %v", err)
		}
		if took := time.Since(began); took > wire.ReportEvery {
			t.Errorf("that took %v", took)
		}
	})
}
