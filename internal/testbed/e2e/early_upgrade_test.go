package e2e

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

// The last release must still be able to start on the directory, if the managers turn out to run that.
func TestAServerConvertsNothingBeforeTheManagersAcceptIt(t *testing.T) {
	build(t)
	r, dir, before := &rig{T: t}, t.TempDir(), t.TempDir()
	for _, into := range []string{dir, before} {
		release{commit: "54d7575"}.unpack(t, into)
	}
	ca, err := pki.NewCA()
	r.must(err)
	credential, err := ca.Issue(cluster.Identity{Name: "s1", Role: cluster.Server})
	r.must(err)
	r.must(credential.Save(filepath.Join(dir, "s1.pem")))
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	defer func() { _ = silent.Close() }()
	own, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	r.must(err)
	defer func() { _ = own.Close() }()
	port, err := own.File()
	r.must(err)
	defer func() { _ = port.Close() }()
	settings := filepath.Join(dir, "s1.toml")
	r.must(os.WriteFile(settings, fmt.Appendf(nil, `version = 1
		credential = "s1.pem"
		address = %q
		listen = ["fd:3"]
		dir = "nodes/s1"
		rack = "r1"
		managers = [{name = "m1", address = %q}]`, own.Addr(), silent.Addr()), 0o600))

	server := exec.CommandContext(t.Context(), binary, "server", "--settings", settings)
	server.ExtraFiles = []*os.File{port}
	log, err := server.StderrPipe()
	r.must(err)
	r.must(server.Start())
	kill := time.AfterFunc(patience, func() { _ = server.Process.Kill() })
	var said string
	for lines := bufio.NewScanner(log); lines.Scan(); {
		said = lines.Text()
		if strings.Contains(said, "waiting for the managers to accept") {
			kill.Reset(time.Second)
		}
	}
	_ = server.Wait()
	if server.ProcessState.Exited() {
		t.Fatalf("it did not wait: %s", said)
	}
	if out, err := exec.Command("diff", "-rq", filepath.Join(before, "nodes/s1"), filepath.Join(dir, "nodes/s1")).CombinedOutput(); err != nil {
		t.Errorf("the folder has changed:\n%s", out)
	}
}
