package sim

import (
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// giveWay gives the process the lowest priority. No real clock judges a simulation, and `go test ./...`
// runs it beside packages whose tests are so judged. On Linux each thread has a priority, which new ones inherit.
var giveWay = sync.OnceFunc(func() {
	const lowest = 19
	threads, _ := os.ReadDir("/proc/self/task") // a failure only makes the other packages slower
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.Setpriority(unix.PRIO_PROCESS, id, lowest)
	}
})
