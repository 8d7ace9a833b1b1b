package place_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"causeway/internal/backup/place"
	"causeway/internal/testbed/s3server"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, address string, s place.Server) place.Place {
	t.Helper()
	p, err := place.Open(address, s)
	must(t, err)
	return p
}

func checkContract(t *testing.T, p place.Place) {
	ctx := t.Context()
	lists := func(dir string, want map[string]int64) {
		t.Helper()
		if got, err := p.List(ctx, dir); err != nil || !maps.Equal(got, want) {
			t.Fatalf("%q has %v (%v), want %v", dir, got, err, want)
		}
	}
	lists("", nil)
	large := bytes.Repeat([]byte("seven.."), 1<<20)
	must(t, p.Put(ctx, "a/b/one", []byte("old")))
	must(t, p.Put(ctx, "a/b/one", large))
	must(t, p.PutNew(ctx, "a/two", []byte("22")))
	must(t, p.Put(ctx, "ab/three", []byte("333")))
	if err := p.PutNew(ctx, "a/two", []byte("late")); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("a second object of one name gives %v", err)
	}
	lists("", map[string]int64{"a/": 0, "ab/": 0})
	lists("a", map[string]int64{"b/": 0, "two": 2})
	if got, err := p.Get(ctx, "a/b/one", make([]byte, 10)); err != nil || !bytes.Equal(got, large) {
		t.Fatalf("got %d other bytes (%v)", len(got), err)
	}
	for _, key := range []string{"a/two", "a/two", "never/made"} {
		must(t, p.Delete(ctx, key))
		if _, err := p.Get(ctx, key, nil); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("%s gives %v after its deletion", key, err)
		}
	}
	lists("a", map[string]int64{"b/": 0})
	ended, cancel := context.WithCancel(ctx)
	cancel()
	if _, err := p.List(ended, "a"); err == nil {
		t.Fatal("a cancelled listing passes for a whole one")
	}
}

func TestAFolder(t *testing.T) {
	checkContract(t, open(t, filepath.Join(t.TempDir(), "new é"), place.Server{}))
	checkContract(t, &place.Directory{Path: t.TempDir(), NoReadBack: true})
	if open(t, filepath.Join(t.TempDir(), "unmounted/backups"), place.Server{}).Put(t.Context(), "a/b", nil) == nil {
		t.Fatal("a missing parent was made")
	}
}

func TestABucket(t *testing.T) {
	server, ctx := s3server.Start(t), t.Context()
	address := "s3://" + s3server.Bucket + "/site one/é+%/"
	p := open(t, address, server)
	checkContract(t, p)

	t.Run("a listing of two pages", func(t *testing.T) {
		var puts errgroup.Group
		puts.SetLimit(8)
		for i := range 1001 {
			puts.Go(func() error { return p.Put(ctx, fmt.Sprint("many/", i), nil) })
		}
		must(t, puts.Wait())
		if got, err := p.List(ctx, "many"); len(got) != 1001 {
			t.Fatalf("got %d objects (%v)", len(got), err)
		}
	})
	t.Run("damage on the way is refused", func(t *testing.T) {
		target, err := url.Parse(server.Endpoint)
		must(t, err)
		proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(target)
			body, _ := io.ReadAll(r.In.Body)
			r.Out.Host, r.Out.Body = r.In.Host, io.NopCloser(bytes.NewReader(bytes.ToLower(body)))
		}})
		defer proxy.Close()
		through := server
		through.Endpoint = proxy.URL
		must(t, open(t, address, through).Put(ctx, "a/intact", []byte("master")))
		refusal := open(t, address, through).Put(ctx, "a/bent", []byte("Master"))
		if _, err := p.Get(ctx, "a/bent", nil); refusal == nil || !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("storing it gave %v, and reading it %v", refusal, err)
		}
	})
	t.Run("an answer that breaks off is asked for again", func(t *testing.T) {
		target, err := url.Parse(server.Endpoint)
		must(t, err)
		var once sync.Once
		forward := httputil.NewSingleHostReverseProxy(target)
		forward.ModifyResponse = func(r *http.Response) error {
			once.Do(func() { r.Body = io.NopCloser(io.LimitReader(r.Body, 1<<20)) })
			return nil
		}
		proxy := httptest.NewServer(forward)
		defer proxy.Close()
		through := server
		through.Endpoint = proxy.URL
		if got, err := open(t, address, through).Get(ctx, "a/b/one", nil); err != nil || len(got) != 7<<20 {
			t.Fatalf("got %d bytes (%v)", len(got), err)
		}
	})
	t.Run("a mistyped key is no missing object", func(t *testing.T) {
		wrong := server
		wrong.SecretKey = "mistyped"
		_, unread := open(t, address, wrong).Get(ctx, "ab/three", nil)
		_, unlisted := open(t, address, wrong).List(ctx, "ab")
		if unread == nil || errors.Is(unread, fs.ErrNotExist) || unlisted == nil {
			t.Fatalf("got %v and %v", unread, unlisted)
		}
	})
}

// Open contacts nothing.
func TestBadAddressesAreExplained(t *testing.T) {
	for _, c := range []struct {
		address string
		server  place.Server
		want    string
	}{
		{"", place.Server{}, "give a directory"},
		{"gs://vault", place.Server{}, "give a directory"},
		{"s3:/vault", place.Server{}, "give a directory"},
		{"s3://", place.Server{}, "no bucket's name"},
		{"s3://vault", place.Server{AccessKey: "a", SecretKey: "b"}, "AWS_ENDPOINT_URL"},
		{"s3://vault", place.Server{Endpoint: "127.0.0.1:1"}, "AWS_ENDPOINT_URL"},
		{"s3://vault", place.Server{Endpoint: "http://127.0.0.1:1"}, "AWS_ACCESS_KEY_ID"},
	} {
		if _, err := place.Open(c.address, c.server); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q gives %v, want %q", c.address, err, c.want)
		}
	}
}
