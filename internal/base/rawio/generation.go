//go:build linux

package rawio

import (
	"encoding/binary"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A hypervisor with a VMClock device raises a counter in a shared page before it resumes a guest from a snapshot.
// Every send looks at that counter first, so a process that was reverted with its memory tells nobody anything new.
// A snapshot between the look and the send only repeats bytes that were right when it was taken.
// The process then starts again, and its disk is checked like any other old disk.

// These are from Linux's vmclock-abi.h.
const (
	vmclockMagic      = 0x4b4c4356
	vmclockFlagsAt    = 24
	vmclockHasCounter = 1 << 8
	vmclockCounterAt  = 104
	vmclockSize       = 112
)

var (
	generation      = new(atomic.Uint64)
	firstGeneration uint64
)

// StopIfResumed watches a VMClock device, such as /dev/vmclock0. Call it before the first send.
func StopIfResumed(device string) error {
	f, err := os.Open(device)
	if err != nil {
		return err
	}
	defer f.Close()
	page, err := unix.Mmap(int(f.Fd()), 0, vmclockSize, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("mapping %s: %w", device, err)
	}
	if binary.LittleEndian.Uint32(page) != vmclockMagic || binary.LittleEndian.Uint64(page[vmclockFlagsAt:])&vmclockHasCounter == 0 {
		return fmt.Errorf("%s does not count this machine's snapshots", device)
	}
	generation = (*atomic.Uint64)(unsafe.Pointer(&page[vmclockCounterAt]))
	firstGeneration = generation.Load()
	return nil
}

func stopIfResumed() {
	if generation.Load() != firstGeneration {
		fmt.Fprintln(os.Stderr, "causeway: this machine was resumed from a snapshot, so the process must start again")
		os.Exit(1)
	}
}
