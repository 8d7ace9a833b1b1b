package place_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"causeway/internal/backup/place"
)

// bucketAfter returns a bucket that gives one staged answer, and then acts as if it had the object a/b. It counts the requests.
func bucketAfter(t *testing.T, status int, body string) (place.Place, *atomic.Int64) {
	requests := new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		switch {
		case requests.Add(1) == 1:
			w.WriteHeader(status)
			_, _ = io.WriteString(w, body)
		case q.Method == http.MethodDelete:
			w.WriteHeader(http.StatusNoContent)
		case q.URL.Query().Has("list-type"):
			_, _ = io.WriteString(w, "<ListBucketResult><Contents><Key>a/b</Key></Contents></ListBucketResult>")
		default:
			w.Header().Set("ETag", `"1"`)
			w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		}
	}))
	t.Cleanup(server.Close)
	return open(t, "s3://vault", place.Server{Endpoint: server.URL, Region: "us-east-1", AccessKey: "a", SecretKey: "b"}), requests
}

func TestAnAnswerThatIsNotS3sIsAskedForAgain(t *testing.T) {
	for name, answer := range map[string]struct {
		status int
		body   string
	}{
		"a bare 404":        {404, "404 page not found"},
		"an error in a 200": {200, "<Error><Code>InternalError</Code></Error>"},
		"a page":            {200, "<html><body>Back in a moment</body></html>"},
	} {
		for kind, call := range map[string]func(place.Place) error{
			"put":    func(p place.Place) error { return p.Put(t.Context(), "a/b", []byte("x")) },
			"delete": func(p place.Place) error { return p.Delete(t.Context(), "a/b") },
			"get":    func(p place.Place) error { _, err := p.Get(t.Context(), "a/b", nil); return err },
			"list":   func(p place.Place) error { _, err := p.List(t.Context(), "a"); return err },
		} {
			p, requests := bucketAfter(t, answer.status, answer.body)
			err := call(p)
			if err != nil || requests.Load() != 2 {
				t.Errorf("after %s, a %s made %d requests, and gave %v", name, kind, requests.Load(), err)
			}
		}
	}
}

func TestAServerMayRefuseToDeleteWhatItLacks(t *testing.T) {
	p, _ := bucketAfter(t, http.StatusNotFound, "<Error><Code>NoSuchKey</Code></Error>")
	must(t, p.Delete(t.Context(), "a/b"))
}

// A rename stands in for the unmounting of its disk.
func TestAFolderStaysTheSameWhenItsPathLeadsElsewhere(t *testing.T) {
	path, ctx := filepath.Join(t.TempDir(), "vault"), t.Context()
	p := open(t, path, place.Server{})
	must(t, p.Put(ctx, "a/one", nil))
	must(t, os.Rename(path, path+"~"))
	must(t, p.Put(ctx, "a/two", nil))
	listed, err := p.List(ctx, "a")
	_, strayErr := os.Stat(path)
	if len(listed) != 2 || strayErr == nil {
		t.Fatalf("it lists %v (%v), and its old path gives %v", listed, err, strayErr)
	}
}

func TestAFolderThatAnotherHasCoveredIsFoundOut(t *testing.T) {
	f := &place.Directory{Path: filepath.Join(t.TempDir(), "vault")}
	must(t, f.Make())
	must(t, f.CheckPath())
	must(t, os.Rename(f.Path, f.Path+"~"))
	must(t, os.Mkdir(f.Path, 0o700))
	if f.CheckPath() == nil {
		t.Fatal("it passes for the same")
	}
}

func TestAFileThatCannotBeExaminedHidesNoOther(t *testing.T) {
	path, elsewhere := t.TempDir(), t.TempDir()
	must(t, os.Symlink(elsewhere, filepath.Join(path, "a")))
	must(t, os.Symlink("loop", filepath.Join(elsewhere, "loop")))
	p := open(t, path, place.Server{})
	must(t, p.Put(t.Context(), "a/sound", []byte("x")))
	listed, err := p.List(t.Context(), "a")
	if len(listed) != 2 || listed["sound"] != 1 {
		t.Fatalf("it lists %v (%v)", listed, err)
	}
}

func TestAServerMayRefuseConditionsWithAnyStatus(t *testing.T) {
	for _, status := range []int{http.StatusNotImplemented, http.StatusBadRequest} {
		p, _ := bucketAfter(t, status, "<Error><Code>NotImplemented</Code></Error>")
		must(t, p.PutNew(t.Context(), "a/b", []byte("x")))
	}
}

func TestALinkToADiskThatIsAwayIsNoEmptyFolder(t *testing.T) {
	path := t.TempDir()
	must(t, os.Symlink(filepath.Join(t.TempDir(), "away"), filepath.Join(path, "a")))
	for _, dir := range []string{"", "a", "a/b"} {
		if listed, err := open(t, path, place.Server{}).List(t.Context(), dir); err == nil {
			t.Errorf("%q lists as %v", dir, listed)
		}
	}
}
