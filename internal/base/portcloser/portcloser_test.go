package portcloser

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestThePortAcceptsUntilTheCloserIsStopped(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	stop, err := Start([]net.Listener{l})
	if err != nil {
		t.Fatal(err)
	}
	// A listener that had been switched to blocking would ignore its deadline.
	_ = l.(*net.TCPListener).SetDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := l.Accept(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("an idle listener with a port closer: %v", err)
	}
	if !listens(t, l) {
		t.Error("the port was closed while its process lived")
	}
	if stop(); listens(t, l) {
		t.Error("the port still listens")
	}
}

func listens(t *testing.T, l net.Listener) bool {
	file, err := duplicate(l)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	listening, err := syscall.GetsockoptInt(int(file.Fd()), syscall.SOL_SOCKET, syscall.SO_ACCEPTCONN)
	if err != nil {
		t.Fatal(err)
	}
	return listening != 0
}

func TestAnExitIsNoticedAndAPauseIsNot(t *testing.T) {
	// On a busy machine the wait may begin only after the kill, which shows nothing. The next pause is then longer.
	for pause := 20 * time.Millisecond; pause < time.Minute; pause *= 2 {
		cmd := exec.CommandContext(t.Context(), "sleep", "1000")
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		noticed := make(chan error, 1)
		go func() { noticed <- awaitExit(cmd.Process.Pid) }()
		_ = cmd.Process.Signal(syscall.SIGSTOP)
		select {
		case err := <-noticed:
			t.Fatalf("the wait for a live process ended with %v", err)
		case <-time.After(pause):
		}
		_ = cmd.Process.Kill()
		err := <-noticed
		_ = cmd.Wait()
		if err == nil {
			return
		}
		if !errors.Is(err, syscall.ESRCH) {
			t.Fatal(err)
		}
	}
	t.Fatal("no exit was noticed")
}
