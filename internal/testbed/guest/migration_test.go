//go:build guest

package guest

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"causeway/internal/cluster/config"
)

// emulator is a virtual machine with the guide's disk and no operating system. Its monitor writes to the disk.
type emulator struct {
	*studio
	monitor io.Writer
	output  string // a file
	ended   chan struct{}
}

// emulate starts one on a gateway. A tag names its cold boot.
func (s *studio) emulate(home, tag string, gateway int, more string) *emulator {
	host, port, err := net.SplitHostPort(s.gateways[gateway].NBD)
	must(s.T, err)
	settings, command, _ := strings.Cut(s.block("qemu"), "qemu-io ")
	object, _, _ := strings.Cut(command, " --image-opts")
	settings = strings.NewReplacer("tag=$(cat /proc/sys/kernel/random/uuid)", "tag="+tag, "10.0.2.1", host, "10809", port).Replace(settings)
	cmd := exec.CommandContext(s.Context(), "sh", "-ec", fmt.Sprintf(
		"%s exec qemu-system-x86_64 -accel tcg -m 32 -nodefaults -display none -monitor stdio %s -drive if=virtio,id=disk,$disk,tls-hostname=%s %s",
		settings, object, gatewayIP(gateway), more))
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), "HOME="+home), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := os.CreateTemp(home, "output-")
	must(s.T, err)
	defer func() { _ = output.Close() }()
	e := &emulator{studio: s, output: output.Name(), ended: make(chan struct{})}
	cmd.Stdout, cmd.Stderr = output, output
	e.monitor, err = cmd.StdinPipe()
	must(s.T, err)
	must(s.T, cmd.Start())
	go func() {
		defer close(e.ended)
		_ = cmd.Wait() // its output says why
	}()
	s.Cleanup(func() { <-e.ended })
	return e
}

func (e *emulator) said() []byte {
	text, err := os.ReadFile(e.output)
	must(e.T, err)
	return text
}

// expect gives the monitor a command until something new in its output has these words.
func (e *emulator) expect(command, words string) {
	e.Helper()
	before := len(e.said())
	e.until(fmt.Sprintf("%q from QEMU", words), func() bool {
		if _, err := fmt.Fprintln(e.monitor, command); err != nil || bytes.Contains(e.said(), []byte("failed")) {
			e.Fatalf("%s: %v\n%s", command, err, e.said())
		}
		return bytes.Contains(e.said()[before:], []byte(words))
	})
}

func (e *emulator) awaitEnd() {
	e.Helper()
	e.until("QEMU to end", func() bool {
		select {
		case <-e.ended:
			return true
		default:
			return false
		}
	})
}

func (e *emulator) quit() {
	_, err := fmt.Fprintln(e.monitor, "quit")
	must(e.T, err)
	e.awaitEnd()
}

func TestALiveMigrationIsRefusedUnlessTheVolumeIsShared(t *testing.T) {
	needTools(t)
	t.Parallel()
	home := t.TempDir()
	program := filepath.Join(home, "causeway")
	run(t, "go", "build", "-o", program, "causeway/cmd/causeway")
	s := newStudio(t, tls, image{}, program)
	s.causeway("credential", "issue", "client", "host")
	s.causeway("credential", "export", config.CredentialPath(s.lab.Dir(), "host"), filepath.Join(home, ".pki/causeway"))
	channel := "unix:" + filepath.Join(home, "migration")

	source := s.emulate(home, "first", 0, "")
	source.expect("info status", "running")
	for _, pattern := range []string{"1", "2"} { // before its first write, and after
		target := s.emulate(home, "first", 1, "-incoming "+channel)
		target.awaitEnd()
		if !bytes.Contains(target.said(), []byte("Permission denied")) {
			t.Fatalf("the target said %s", target.said())
		}
		source.expect(`qemu-io disk "write -P `+pattern+` 0 4k"`, "wrote 4096/")
	}
	source.quit()

	s.operate(s.block("share"))
	source = s.emulate(home, "second", 0, "")
	source.expect(`qemu-io disk "write -P 3 0 4k"`, "wrote 4096/")
	target := s.emulate(home, "second", 1, "-incoming "+channel)
	target.expect("info status", "inmigrate")
	_, err := fmt.Fprintln(source.monitor, "migrate", channel)
	must(t, err)
	target.expect("info status", "running")
	source.quit()
	target.expect(`qemu-io disk "read -P 3 0 4k"`, "read 4096/")
	target.expect(`qemu-io disk "write -P 4 0 4k"`, "wrote 4096/")
	target.quit()
}
