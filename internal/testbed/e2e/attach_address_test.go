package e2e

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"causeway/internal/base/unixsock"
	"causeway/internal/cluster/config"
	"causeway/internal/testbed/nbdclient"
)

// tryAttach returns once an attach serves or has ended, with what it has said.
func (r *rig) tryAttach(volume, listen string) (said string, kill func()) {
	r.Helper()
	cmd := exec.CommandContext(r.Context(), binary, "attach", volume, "--listen", listen, "--dir", r.Lab.Dir())
	cmd.Env = append(os.Environ(), "XDG_CACHE_HOME="+r.Lab.Dir())
	out, err := cmd.StdoutPipe()
	r.must(err)
	cmd.Stderr = cmd.Stdout
	r.must(cmd.Start())
	kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() } // it may have ended already
	r.Cleanup(kill)
	for lines := bufio.NewScanner(out); !strings.Contains(said, "Serving") && lines.Scan(); {
		said += lines.Text() + "\n"
	}
	return said, kill
}

func TestTheEmptyExportNameNeverPassesToAnotherVolume(t *testing.T) {
	r := newRig(t)
	r.do("volume create a --size 1MiB")
	r.do("volume create b --size 1MiB")
	socket := filepath.Join(r.Lab.Dir(), "s")
	port := strings.Replace(r.Gateway(0).NBD, "127.0.0.1", "127.0.0.2", 1) // the lab keeps that number from other tests
	for _, c := range []struct {
		volume, listen, export string
		served                 bool
	}{
		{"a", "unix:" + socket, "", true},
		{"a", "unix:" + socket, "/tag", true},
		{"b", "unix:" + socket, "", false},
		{"b", "unix:" + socket, "/tag/own/start", false},
		{"b", "unix:" + socket, "b", true},
		{"b", port, "/tag", false},
		{"b", port, "b/tag", true},
	} {
		said, kill := r.tryAttach(c.volume, c.listen)
		if !strings.Contains(said, "Serving") {
			t.Fatalf("attach said %q", said)
		}
		dial := func() (net.Conn, error) { return unixsock.Dial(socket) }
		if c.listen == port {
			dial = func() (net.Conn, error) { return net.Dial("tcp", port) }
		}
		conn, err := dial()
		r.must(err)
		client, err := nbdclient.Connect(r.Context(), conn, c.export, nbdclient.Options{})
		if (err == nil) != c.served {
			t.Errorf("%+v: %v", c, err)
		}
		if err == nil {
			client.Disconnect(r.Context())
		}
		kill()
	}
}

func TestAnAttachThatIsNotToldItsClusterKeepsToTheFirst(t *testing.T) {
	r := newRig(t)
	path := config.ClusterPath(r.Lab.Dir())
	text, err := os.ReadFile(path)
	r.must(err)
	r.must(os.WriteFile(path, regexp.MustCompile(`(?m)^cluster *=.*\n`).ReplaceAll(text, nil), 0o600))
	socket := filepath.Join(r.Lab.Dir(), "s")
	expect := func(words string) {
		t.Helper()
		said, kill := r.tryAttach("v", "unix:"+socket)
		kill()
		if !strings.Contains(said, words) {
			t.Fatalf("attach said %q, want %q", said, words)
		}
	}
	r.do("volume create v --size 1MiB")
	expect("Serving")
	expect("Serving")

	r.do("lab wipe all")
	r.do("lab start all")
	r.must(r.Lab.WaitJoined(r.Context(), "servers,gateways"))
	r.calm()
	r.do("volume create v --size 1MiB")
	expect("has served cluster")
	socket += "2" // which has no file beside it, as in /run after a reboot
	expect("has served cluster")
	r.must(os.RemoveAll(filepath.Join(r.Lab.Dir(), "served-clusters")))
	expect("Serving")
}
