package stream

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func TestBrokenTellsAClosedPeerFromAFinishedOne(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	client, err := net.Dial("tcp", l.Addr().String())
	must(err)
	server, err := l.Accept()
	must(errors.Join(err, l.Close()))
	defer func() { must(server.Close()) }()

	must(client.(*net.TCPConn).CloseWrite())
	if _, err := NewReader(server).Read(make([]byte, 1)); err != io.EOF || Broken(server) {
		t.Fatalf("after a shutdown: read gives %v, and Broken %v", err, Broken(server))
	}
	must(client.Close())
	_, err = server.Write([]byte("a reply, which succeeds and provokes a reset"))
	must(err)
	for deadline := time.Now().Add(time.Minute); !Broken(server); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the reset went unnoticed")
		}
	}
}
