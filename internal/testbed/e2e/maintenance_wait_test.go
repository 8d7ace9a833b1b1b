package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
)

// keepsWaiting runs a command that must say something, and go on for five seconds after that. It then ends it.
func (r *rig) keepsWaiting(line, say string) {
	r.Helper()
	out, err := os.Create(filepath.Join(r.TempDir(), "out"))
	r.must(err)
	defer func() { _ = out.Close() }()
	said := func() string {
		text, err := os.ReadFile(out.Name())
		r.must(err)
		return string(text)
	}
	running, end := context.WithCancel(r.Context())
	defer end()
	cmd := exec.CommandContext(running, binary, append(strings.Fields(line), "--dir", r.Lab.Dir())...)
	cmd.Stdout, cmd.Stderr = out, out
	r.must(cmd.Start())
	lives, ended := context.WithCancelCause(context.Background())
	go func() { ended(cmd.Wait()) }()
	r.until("it to say "+say, func() bool { return lives.Err() != nil || strings.Contains(said(), say) })
	select {
	case <-lives.Done():
		r.Fatalf("causeway %s ended, as %v, with %q", line, cmd.ProcessState, said())
	case <-time.After(5 * time.Second):
	}
	end()
	<-lives.Done()
}

func TestMaintenanceDoesNotBeginWhileTheServerHasAnOnlyCopy(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 12MiB --unit-size 1MiB")
	r.calm()
	units, err := r.Admin.Placement(r.Context(), "v")
	r.must(err)
	stays, goes := units[0].Copies[0], units[0].Copies[1]
	r.do("lab stop " + goes)
	r.awaitVerdict(cluster.VerdictDown)
	r.writeBlock("v", make([]byte, 4096))
	r.keepsWaiting("maintenance on "+stays, "only current copy")
	r.do("lab start " + goes)
	r.do("maintenance on " + stays)
}
