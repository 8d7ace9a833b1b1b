package manager

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/placement"
)

// The test runs itself as a second process, in which a server is blamed with no verdict. The planner cannot bear that.
func TestALeaderThatPanicsEndsItsProcess(t *testing.T) {
	const breakPlanner = "CAUSEWAY_TEST_BREAK_PLANNER"
	if os.Getenv(breakPlanner) != "" {
		simulate(t, func(f *fleet) {
			f.create("v", 8)
			f.leader().Survey(func(s *placement.State) { s.Node(f.id("s1")).Blamed = true })
			time.Sleep(time.Second)
			os.Exit(0)
		})
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), breakPlanner+"=1")
	if out, err := child.CombinedOutput(); err == nil || !strings.Contains(string(out), "nil pointer dereference") {
		t.Errorf("the process ended with %v, and said:\n%s", err, out)
	}
}
