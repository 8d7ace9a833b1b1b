package e2e

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster/config"
	"causeway/internal/cluster/iqn"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
)

// wine is a Windows workstation: the Windows build under Wine, and Linux's QEMU as its initiator.
type wine struct {
	*rig
	prefix, directory string
}

const wineDirectory = `C:\Program Files\windows-amd64`

func newWine(r *rig) *wine {
	w := &wine{rig: r, prefix: r.TempDir()}
	w.directory = filepath.Join(w.prefix, "drive_c", "Program Files", "windows-amd64")
	switchOff := func() { // it ends the processes of this prefix alone
		_ = w.command("wineserver", "--kill").Run()
		_ = w.command("wineserver", "--wait").Run()
	}
	r.Cleanup(switchOff)
	r.must(w.command("wine", "wineboot", "--init").Run())
	switchOff() // no service can be made in the boot that installs Wine
	r.must(w.command("wineserver", "--persistent=600").Run())
	r.must(w.command("wine", "cmd", "/c", "exit").Run())

	// Go needs ProcessPrng, which Wine 8.0 lacks. This library forwards it to RtlGenRandom.
	exports := filepath.Join(r.TempDir(), "exports.def")
	r.must(os.WriteFile(exports, []byte("EXPORTS\nProcessPrng = advapi32.SystemFunction036\n"), 0o600))
	r.run("ld", "-m", "i386pep", "--shared", "-e", "0", exports, "-o", w.prefix+"/drive_c/windows/system32/bcryptprimitives.dll")

	built, err := exec.Command("../../../packaging/build-workstations", filepath.Dir(w.directory), "windows-amd64").CombinedOutput()
	if err != nil {
		r.Fatalf("%v: %s", err, built)
	}
	r.run("cp", config.ClusterPath(r.Lab.Dir()), w.directory)
	r.run("install", "-D", "-m", "600", config.CredentialPath(r.Lab.Dir(), "client"), config.CredentialPath(w.directory, "client"))
	return w
}

func (w *wine) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Env = append(os.Environ(), "WINEPREFIX="+w.prefix, "WINEDEBUG=-all", "WINEDLLOVERRIDES=mscoree,mshtml,winemenubuilder.exe=", "DISPLAY=")
	return cmd
}

// says runs a Windows program, and checks what it prints.
func (w *wine) says(want string, args ...string) {
	w.Helper()
	if out, err := w.command("wine", args...).CombinedOutput(); !bytes.Contains(out, []byte(want)) {
		w.Fatalf("%q printed %q (%v), want %q", args, out, err, want)
	}
}

func listens(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}

// relayTo starts a Windows process that passes connections on, and returns its address.
func (w *wine) relayTo(address string) string {
	program, own := filepath.Join(w.directory, "relay.exe"), freePort(w.rig)
	source, err := filepath.Abs("testdata/relay/main.go")
	w.must(err)
	w.run("env", "GOOS=windows", "go", "build", "-trimpath", "-o", program, source)
	relay := w.command("wine", program, own, address)
	w.must(relay.Start())
	go func() { _ = relay.Wait() }() // it ends with Wine
	w.until("the relay to listen", func() bool { return listens(own) })
	return own
}

// session returns a way to give commands to one qemu-io, each of which must succeed, and a way to log it out.
func (w *wine) session(image string) (do func(command string), logOut func()) {
	qemu := exec.CommandContext(w.Context(), "qemu-io", "--image-opts", image)
	commands, err := qemu.StdinPipe()
	w.must(err)
	out, err := qemu.StdoutPipe()
	w.must(err)
	qemu.Stderr = qemu.Stdout
	w.must(qemu.Start())
	lines := bufio.NewScanner(out)
	do = func(command string) {
		w.Helper()
		_, _ = fmt.Fprintln(commands, command)
		for _, want := range []string{" bytes at offset ", " ops; "} {
			if !lines.Scan() || !strings.Contains(lines.Text(), want) {
				w.Fatalf("%s: %q", command, lines.Text())
			}
		}
	}
	return do, func() { w.must(errors.Join(commands.Close(), qemu.Wait())) }
}

func TestTheWindowsServiceHidesGatewaysFaultsAndRemembersWriters(t *testing.T) {
	if testing.Short() {
		t.Skip("-short leaves out the build for Windows")
	}
	r := newRigWith(t, lab.Options{Servers: 3, Gateways: 2}, "wine", "wineserver", "ld", "qemu-io")
	r.create(admin.NewVolume{Name: "v", Size: 32 << 20, UnitSize: 4 << 20})
	w, service := newWine(r), freePort(r)
	_, port, _ := net.SplitHostPort(service)

	line := []string{wineDirectory + `\causeway.exe`, "attach", "v", "--dir", wineDirectory, "--iscsi"}
	w.says("give a port on loopback", append(line, "0.0.0.0:"+port)...)
	w.says("only Linux serves NBD", append(line, service, "--listen", "unix:socket")...)
	r.must(os.Chmod(config.CredentialPath(w.directory, "client"), 0o644))
	w.says("is open to other users", append(line, service)...)
	r.must(os.Chmod(config.CredentialPath(w.directory, "client"), 0o600))

	w.says("started successfully", "cmd", "/c", "call", wineDirectory+`\install-service.cmd`, "v", port)
	r.until("the service to listen", func() bool { return listens(service) })
	if exec.Command("qemu-io", "--image-opts", qemuImage(service, "stranger"), "-c", "read 0 512").Run() == nil {
		t.Fatal("a client with no Windows user was served")
	}
	portal := w.relayTo(service)
	do, logOut := w.session(qemuImage(portal, "edit1"))
	pattern := 0
	goesOn := func(after string) {
		began := time.Now()
		do(fmt.Sprintf("read -P %d 512 4k", pattern))
		t.Logf("%s, a read took %v", after, time.Since(began))
		do(fmt.Sprintf("read -P %d 512 20M", pattern))
		pattern++
		do(fmt.Sprintf("write -P %d 512 20M", pattern))
	}
	goesOn("at first")
	for _, g := range []string{"g1", "g2"} {
		r.causeway("lab", "pause", g)
		goesOn("with " + g + " paused")
		r.causeway("lab", "resume", g)
		r.calm()
	}
	for _, g := range []string{"g1", "g2"} {
		r.causeway("lab", "kill", g)
		goesOn("with " + g + " killed")
		r.causeway("lab", "start", g)
		r.calm()
	}
	read := fmt.Sprintf("read -P %d 512 20M", pattern)
	r.run("qemu-io", "-r", "-f", "raw", iscsiURL(portal, iqn.Target{Volume: "v", ReadOnly: true}), "-c", read)
	logOut()

	// QEMU's cache outlasts its logout. Only the log can know that once the service has restarted.
	w.says("stopped successfully", "net", "stop", "causeway-v")
	r.until("the service to end", func() bool { return !listens(service) })
	r.run("qemu-io", "-f", "raw", "nbd://"+r.node("g1").NBD+"/v/colleague", "-c", read, "-c", "write -P 99 0 512")
	w.says("started successfully", "net", "start", "causeway-v")
	r.until("the service to listen", func() bool { return listens(service) })
	out, _ := exec.CommandContext(t.Context(), "qemu-io", "--image-opts", qemuImage(portal, "edit1"), "-c", "write 0 512").CombinedOutput()
	if !bytes.Contains(out, []byte("write protected")) {
		t.Errorf("the outdated initiator got %q", out)
	}
	r.run("qemu-io", "--image-opts", qemuImage(portal, "edit2"), "-c", "read -P 99 0 512", "-c", "write 0 512")
}
