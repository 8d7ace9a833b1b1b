//go:build guest

package guest

import (
	"testing"

	"causeway/internal/testbed/known"
)

// The abort's goodbye waits for room in the socket, under a lock of the kernel that every connection needs.
func TestAnAbortBehindAHungGatewayHoldsUpNoOtherVolume(t *testing.T) {
	needTools(t)
	t.Parallel()
	installed, program := install(t)
	s := newStudio(t, plain, installed, program)
	w := s.workstation(1)
	s.enrol(w)
	write := "dd if=/dev/zero of=" + volumes[0].device() + " count=1 oflag=direct"
	other := "until nbd-client " + gatewayIP(1) + " -name " + volumes[1].name + "; do sleep 1; done"
	w.sh(s.block("connect"), write+" bs=4k", other, "udevadm settle")

	must(t, s.lab.Pause("g1"))
	w.sh(write+" bs=64M &", "sleep 10", s.block("abort")+" &", "sleep 5")
	w.sh("("+other+"; touch /run/connected) &", "sleep 10")
	_, connected := w.try("test -e /run/connected")
	known.Bug(t, known.Sometimes, !connected, "another volume could not connect through a healthy gateway")
	must(t, s.lab.Resume("g1"))
}
