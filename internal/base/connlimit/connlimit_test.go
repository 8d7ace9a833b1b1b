package connlimit

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"syscall"
	"testing"
	"time"
)

type conn struct {
	net.Conn
	closed bool
}

func (c *conn) Close() error {
	c.closed = true
	return nil
}

func TestNewConnectionClosesTheOldestThatStillCounts(t *testing.T) {
	s := New(2)
	var known, oldest, newer, newest conn
	remove := s.Add(&known)
	late := s.Add(&oldest)
	remove()
	remove()
	s.Add(&newer)
	s.Add(&newest)
	late()
	if known.closed || !oldest.closed || newer.closed || newest.closed || s.order.Len() != 2 {
		t.Errorf("closed: %v, %v, %v and %v, with %d left", known.closed, oldest.closed, newer.closed, newest.closed, s.order.Len())
	}
}

func TestLimitFollowsTheProcess(t *testing.T) {
	var was syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was))
	s := New(1000)
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 160, Max: was.Max}))
	defer func() { must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was)) }()
	for range 100 {
		s.Add(&conn{})
	}
	if s.order.Len() != 10 {
		t.Errorf("%d connections are kept by a process that may open 160 files", s.order.Len())
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestHTTPBoundsEveryWayToHoldAConnection(t *testing.T) {
	const most = 4
	for name, sent := range map[string]string{
		"silent":        "",
		"half a header": "GET / HT",
		"half a body":   "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\nx",
		"kept alive":    "GET / HTTP/1.1\r\nHost: a\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			s := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			s.Config.ConnState = HTTP(most)
			s.Start()
			defer s.Close()
			dial := func(text string) net.Conn {
				c, err := net.Dial("tcp", s.Listener.Addr().String())
				must(t, err)
				must(t, c.SetDeadline(time.Now().Add(20*time.Second)))
				_, _ = io.WriteString(c, text) // it may have been closed already
				return c
			}
			ended := make(chan error, 10*most)
			for range cap(ended) {
				c := dial(sent)
				defer func() { _ = c.Close() }()
				go func() {
					_, err := io.Copy(io.Discard, c)
					ended <- err
				}()
			}
			for range cap(ended) - most {
				if errors.Is(<-ended, os.ErrDeadlineExceeded) {
					t.Fatalf("more than %d connections stayed open", most)
				}
			}
			c := dial("GET / HTTP/1.0\r\n\r\n")
			defer func() { _ = c.Close() }()
			answer, err := http.ReadResponse(bufio.NewReader(c), nil)
			must(t, err)
			must(t, answer.Body.Close())
		})
	}
}
