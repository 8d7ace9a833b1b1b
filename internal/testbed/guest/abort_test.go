//go:build guest

package guest

import "testing"

// An abort's clean disconnect would wait for room in the socket, under a lock of the kernel that every connection needs.
func TestAnAbortBehindAHungGatewayHoldsUpNoOtherVolume(t *testing.T) {
	needTools(t)
	t.Parallel()
	installed, program := install(t)
	for _, way := range []way{plain, tls, attach} {
		t.Run(string(way), func(t *testing.T) {
			t.Parallel()
			s := newStudio(t, way, installed, program)
			w := s.workstation(1)
			s.enrol(w)
			write := "dd if=/dev/zero of=" + volumes[0].device() + " count=1 oflag=direct"
			other := "until nbd-client " + gatewayIP(1) + " -name " + volumes[1].name + "; do sleep 1; done"
			if way != plain {
				other = "true" // the end of the abort shows that the lock is free
			}
			w.sh(s.block("connect"), write+" bs=4k", other, "udevadm settle")

			if way == attach {
				w.sh("systemctl kill --signal=STOP causeway-attach@" + volumes[0].name)
			} else {
				must(t, s.lab.Pause("g1"))
				defer func() { must(t, s.lab.Resume("g1")) }()
			}
			w.sh(write+" bs=64M &", "sleep 10", "("+s.block("abort")+"; touch /run/aborted) &", "sleep 5")
			w.sh("("+other+"; touch /run/connected) &", "sleep 10")
			if _, connected := w.try("test -e /run/connected"); !connected {
				t.Error("another volume could not connect through a healthy gateway")
			}
			if _, aborted := w.try("test -e /run/aborted"); !aborted {
				t.Error("the abort still waits")
			}
		})
	}
}
