package host

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheTableOfDescriptorsIsGrownAheadOfNeed(t *testing.T) {
	ReserveDescriptors()
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	var size uint64
	_, rest, _ := strings.Cut(string(status), "FDSize:")
	if _, err := fmt.Sscan(rest, &size); err != nil || size < min(limit.Cur, reservedDescriptors) {
		t.Errorf("the table has %d of %d descriptors: %v", size, limit.Cur, err)
	}
}
