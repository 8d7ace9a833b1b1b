package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"causeway/outside/history"
	"causeway/outside/lab"
)

// workstation is a credential of its own, and one `causeway attach`.
type workstation struct {
	v             *volume
	identity, dir string
	attach        *exec.Cmd
	// port, if set, is the loopback address that it serves in place of its socket.
	port string
	// boot, if set, is a file that its attach finds in place of this machine's boot ID.
	boot string
}

// workstation issues a credential, and attaches the volume with it.
func (v *volume) workstation(identity string) *workstation {
	v.t.do("credential", "issue", "client", identity)
	return v.workstationWith(identity)
}

// workstationWith attaches the volume in a new folder, with the credential that an identity has now.
func (v *volume) workstationWith(identity string) *workstation {
	t := v.t
	dir, err := os.MkdirTemp(t.dir, "ws")
	t.must(err)
	t.must(os.Mkdir(filepath.Join(dir, "credentials"), 0o700))
	for from, to := range map[string]string{"cluster.toml": "cluster.toml", "credentials/" + identity + ".pem": "credentials/client.pem"} {
		data, err := os.ReadFile(filepath.Join(t.lab.Dir, from))
		t.must(err)
		t.must(os.WriteFile(filepath.Join(dir, to), data, 0o600))
	}
	w := &workstation{v: v, identity: identity, dir: dir}
	t.atEnd(func() { w.stop(syscall.SIGKILL) })
	w.start()
	return w
}

func (w *workstation) socket() string { return filepath.Join(w.dir, "nbd") }

func (w *workstation) start() { w.startWith() }

func (w *workstation) startWith(flags ...string) {
	t := w.v.t
	log, err := os.OpenFile(filepath.Join(w.dir, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	t.must(err)
	network, address, listen := "unix", w.socket(), "unix:"+w.socket()
	if w.port != "" {
		network, address, listen = "tcp", w.port, w.port
	}
	cmd := exec.Command(t.binary, "--dir", w.dir, "attach", w.v.name, "--listen", listen, "--gateway", "g1")
	if w.boot != "" {
		const script = `mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"`
		cmd = exec.Command("unshare", append([]string{"--map-root-user", "--mount", "sh", "-c", script, w.boot}, cmd.Args...)...)
	}
	cmd.Args, cmd.Stderr = append(cmd.Args, flags...), log
	t.must(errors.Join(cmd.Start(), log.Close()))
	w.attach = cmd
	t.await(w.identity+"'s attach", func() bool {
		socket, err := net.Dial(network, address)
		return err == nil && socket.Close() == nil
	})
}

// onAnotherMachine restarts the attach with a boot ID of its own, so that it knows none of the other attaches' processes.
func (w *workstation) onAnotherMachine() *workstation {
	w.boot = filepath.Join(w.dir, "boot_id")
	w.v.t.must(os.WriteFile(w.boot, []byte(filepath.Base(w.dir)+"\n"), 0o600))
	w.stop(syscall.SIGTERM)
	w.start()
	return w
}

// moveToAPort restarts the attach on a free port, which the trial then takes for a gateway of the workstation's name.
func (w *workstation) moveToAPort() {
	t := w.v.t
	free, err := net.Listen("tcp", "127.0.0.1:0")
	t.must(err)
	w.port = free.Addr().String()
	w.stop(syscall.SIGTERM)
	t.must(free.Close())
	w.start()
	t.nodes = append(t.nodes, lab.Node{Name: w.identity, NBD: w.port})
}

func (w *workstation) signal(s syscall.Signal) {
	w.v.t.note("%s's attach: %v", w.identity, s)
	_ = w.attach.Process.Signal(s)
}

func (w *workstation) stop(s syscall.Signal) {
	if w.attach != nil {
		w.signal(s)
		_ = w.attach.Wait()
		w.attach = nil
	}
}

// attach tells programs apart by the process that connects. So each program is a child
// process, which connects when it is asked to and hands the socket to its parent.
const programVariable = "OUTSIDE_DIAL"

// program is a local process with a mount: it keeps its cache when it reconnects.
type program struct {
	w     *workstation
	child *net.UnixConn
	mount *history.Writer
}

func (w *workstation) program() *program {
	t := w.v.t
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	t.must(err)
	self, err := os.Executable()
	t.must(err)
	cmd := exec.Command(self)
	cmd.Env, cmd.ExtraFiles = []string{programVariable + "=" + w.socket()}, []*os.File{os.NewFile(uintptr(pair[1]), "parent")}
	t.must(errors.Join(cmd.Start(), cmd.ExtraFiles[0].Close()))
	child, err := unixConn(pair[0])
	t.must(err)
	t.atEnd(func() { _, _ = child.Close(), cmd.Wait() })
	return &program{w, child, w.v.newWriter(w.identity, "attach")}
}

func unixConn(fd int) (*net.UnixConn, error) {
	file := os.NewFile(uintptr(fd), "socket")
	conn, err := net.FileConn(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return conn.(*net.UnixConn), nil
}

func dialForParent() {
	const parent = 3
	for n, err := syscall.Read(parent, []byte{0}); n > 0 || errors.Is(err, syscall.EINTR); n, err = syscall.Read(parent, []byte{0}) {
		if err != nil {
			continue
		}
		var rights []byte
		fd, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
		if err == nil && syscall.Connect(fd, &syscall.SockaddrUnix{Name: os.Getenv(programVariable)}) == nil {
			rights = syscall.UnixRights(fd)
		}
		_, _ = syscall.Sendmsg(parent, []byte{0}, rights, nil, 0), syscall.Close(fd)
	}
}

func (p *program) dial() (*client, error) {
	if _, err := p.child.Write([]byte{0}); err != nil {
		return nil, err
	}
	control := make([]byte, syscall.CmsgSpace(4))
	_, n, _, _, err := p.child.ReadMsgUnix([]byte{0}, control)
	if err != nil {
		return nil, err
	}
	messages, err := syscall.ParseSocketControlMessage(control[:n])
	if err != nil || len(messages) == 0 {
		return nil, fmt.Errorf("nothing listens on %s", p.w.socket())
	}
	fds, err := syscall.ParseUnixRights(&messages[0])
	if err != nil {
		return nil, err
	}
	socket, err := unixConn(fds[0])
	if err != nil {
		return nil, err
	}
	return p.w.v.handshake(socket, p.w.v.name, p.mount)
}

func (p *program) connect() *client { return p.w.v.t.insist(p.dial) }

// own connects and writes block 0.
func (p *program) own() *client {
	c := p.connect()
	c.put(0)
	return c
}
