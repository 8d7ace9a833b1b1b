package main

import (
	"log"
	"os"

	"causeway/internal/base/rawio"
)

// CAUSEWAY_VMCLOCK names a VMClock device, by which a node stops once it is resumed from a snapshot. It is off by default,
// since no real hypervisor has tested it. Set it on virtual machines that have the device. See journal/design/vm-generations.md.
func init() {
	if device := os.Getenv("CAUSEWAY_VMCLOCK"); device != "" {
		if err := rawio.StopIfResumed(device); err != nil {
			log.Fatal(err)
		}
	}
}
