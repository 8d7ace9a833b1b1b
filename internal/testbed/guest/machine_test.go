//go:build guest

package guest

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// patience bounds every wait. It allows for emulation on a busy machine.
const patience = 5 * time.Minute

// machine is a virtual machine, whose disk lasts from one boot to the next.
type machine struct {
	t     *testing.T
	name  string
	image image
	// shared is the host's directory that the guest sees as /job.
	shared string
	// forwards are QEMU's guestfwd options: all that the guest can reach.
	forwards string
	// roams lets it reach all that this process can, as well. It is for a test that has a network namespace of its own.
	roams bool
	// more has further arguments for QEMU.
	more []string

	qemu    *exec.Cmd // nil while it is off
	session io.Writer
	answers chan string // closed when QEMU ends
}

// keptOnFailure returns a directory that is removed if the test passes.
func keptOnFailure(t *testing.T, what string) string {
	dir, err := os.MkdirTemp("", "causeway-guest-")
	must(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("kept %s in %s", what, dir)
			return
		}
		must(t, os.RemoveAll(dir))
	})
	return dir
}

func newMachine(t *testing.T, name string, from image, forwards string) *machine {
	m := &machine{t: t, name: name, image: from.overlay(t, t.TempDir()), shared: keptOnFailure(t, name+"'s console and scripts"), forwards: forwards}
	t.Cleanup(m.pullPlug)
	return m
}

// id is its /etc/machine-id.
func (m *machine) id() string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte(m.name))) }

// boot returns once a user could log in.
func (m *machine) boot() {
	m.t.Helper()
	m.switchOn()
	m.awaitBoot()
}

func (m *machine) switchOn() {
	m.t.Helper()
	restrict := "on"
	if m.roams {
		restrict = "off"
	}
	// One CPU only: with two, the emulator can miss a change that the kernel makes to its own code, and the guest panics.
	// No cmpxchg16b: a guest has panicked with a pointer in its flags, in the allocator's loop around that instruction.
	m.qemu = exec.Command("qemu-system-x86_64", "-accel", "tcg", "-cpu", "qemu64,-cx16", "-m", "512", "-nodefaults", "-display", "none", "-no-reboot",
		"-kernel", m.image.kernel, "-initrd", m.image.initrd,
		"-append", "root=/dev/vda rw console=ttyS0 panic=-1 quiet net.ifnames=0 mitigations=off cryptomgr.notests no_timer_check "+
			"systemd.show_status=no systemd.journald.forward_to_console=yes systemd.machine_id="+m.id(),
		"-drive", "if=virtio,cache=unsafe,format=qcow2,file="+m.image.disk,
		"-virtfs", "local,mount_tag=job,security_model=none,path="+m.shared,
		"-nic", "user,model=virtio-net-pci,restrict="+restrict+",ipv6=off,net=10.0.0.0/8,host=10.255.0.1,dns=10.255.0.2"+m.forwards,
		"-device", "virtio-rng", "-device", "virtio-serial",
		"-chardev", "stdio,id=session,signal=off", "-device", "virtserialport,chardev=session,name=session",
		"-chardev", "file,id=console,append=on,path="+filepath.Join(m.shared, "console"), "-serial", "chardev:console")
	m.qemu.Args = append(m.qemu.Args, m.more...)
	m.qemu.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	m.qemu.Stderr = os.Stderr
	out, err := m.qemu.StdoutPipe()
	must(m.t, err)
	m.session, err = m.qemu.StdinPipe()
	must(m.t, err)
	must(m.t, m.qemu.Start())
	answers := make(chan string, 1)
	m.answers = answers
	go func() {
		defer close(answers)
		for lines := bufio.NewScanner(out); lines.Scan(); {
			answers <- lines.Text()
		}
	}()
}

func (m *machine) awaitBoot() {
	m.t.Helper()
	if got := m.answer("its boot"); got != "up" {
		m.t.Fatalf("%s did not boot: it said %q", m.name, got)
	}
}

// answer returns the session's next line, or nothing once the machine is off.
func (m *machine) answer(to string) string {
	m.t.Helper()
	select {
	case line := <-m.answers:
		return line
	case <-time.After(patience):
		m.t.Fatalf("%s hangs in %s", m.name, to)
		return ""
	}
}

func (m *machine) share(name string, content []byte) {
	m.t.Helper()
	must(m.t, os.WriteFile(filepath.Join(m.shared, name), content, 0o600))
}

// try runs a script as root in /job, up to the first command that fails. It returns what the script printed.
func (m *machine) try(script string) (output string, ok bool) {
	m.t.Helper()
	file, err := os.CreateTemp(m.shared, "script-")
	must(m.t, err)
	must(m.t, file.Close())
	name := filepath.Base(file.Name())
	m.share(name, []byte(script))
	_, err = fmt.Fprintln(m.session, name)
	must(m.t, err)
	status := m.answer(script)
	out, _ := os.ReadFile(file.Name() + ".out")
	return string(out), status == "0"
}

// sh runs commands that must succeed.
func (m *machine) sh(commands ...string) string {
	m.t.Helper()
	script := strings.Join(commands, "\n")
	out, ok := m.try(script)
	if !ok {
		m.t.Fatalf("on %s, this failed:\n%s\n-- it printed:\n%s", m.name, script, out)
	}
	return out
}

// poweroff shuts the machine down in order.
func (m *machine) poweroff() {
	m.t.Helper()
	m.try("poweroff") // the session may end before it answers
	m.answer("its poweroff")
	must(m.t, m.qemu.Wait())
	m.qemu = nil
}

// pullPlug loses all that is in the machine's memory.
func (m *machine) pullPlug() {
	if m.qemu != nil {
		_ = m.qemu.Process.Kill()
		_ = m.qemu.Wait()
		m.qemu = nil
	}
}
