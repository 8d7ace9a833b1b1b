package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

type loggedLines chan string

func (l loggedLines) Write(b []byte) (int, error) {
	l <- string(b)
	return len(b), nil
}

func TestAHandlersPanicIsLoggedAsAnError(t *testing.T) {
	lines := make(loggedLines, 8)
	p := &process{log: slog.New(slog.NewTextHandler(lines, nil)), tasks: &errgroup.Group{}}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	p.serveHTTP(ctx, l, nil, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("broken") }))
	if answer, err := http.Get("http://" + l.Addr().String()); err == nil {
		_ = answer.Body.Close()
		t.Errorf("the request was answered with %s", answer.Status)
	}
	if len(lines) == 0 || !strings.Contains(<-lines, "panic=broken") {
		t.Error("the panic was not logged")
	}
}
