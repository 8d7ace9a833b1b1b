package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/s3server"
)

func TestARestoreThatCannotFitIsRefusedAtTheStart(t *testing.T) {
	// Each server takes new data up to 448 MiB.
	r := newRigWith(t, lab.Options{Managers: 1, Racks: 2, Servers: 2, Gateways: 1, Capacity: 512 << 20})
	v := vault{rig: r, address: t.TempDir()}
	const size, step = 240 << 20, 16 << 20
	r.do("volume create masters --size 240MiB")
	for offset := int64(0); offset < size; offset += step {
		r.scribble("masters", offset, step)
	}
	backupAnswer[any](v, "create masters")
	r.until("the servers' reports", func() bool {
		c, err := r.Admin.Capacity(t.Context(), admin.CapacityOptions{})
		return err == nil && c.Used >= 2*size
	})

	v.refuses("restore masters --as back", "s1 needs 240 MiB and has 20")
	if left := v.halfRestored(); len(left) > 0 {
		t.Fatalf("it left %s", left[0].Name)
	}
	r.do("volume create other --size 16MiB")
	r.scribble("other", 0, step)
}

// Each fits alone. The first has passed its check, and waits for its packs while the second takes the space.
func TestARestoreStopsOnceAnotherHasTakenItsSpace(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Racks: 2, Servers: 2, Gateways: 1, Capacity: 512 << 20})
	v := vault{r, "s3://" + s3server.Bucket + "/site", s3server.Start(t)}
	const size, step = 176 << 20, 16 << 20
	r.do("volume create masters --size 176MiB")
	for offset := int64(0); offset < size; offset += step {
		r.scribble("masters", offset, step)
	}
	backupAnswer[any](v, "create masters")

	target, err := url.Parse(v.server.Endpoint)
	r.must(err)
	var waits atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if strings.HasSuffix(q.URL.Path, ".pack") {
			waits.Store(true)
			<-q.Context().Done()
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, q)
	}))
	defer proxy.Close()
	held, first := v, make(chan error, 1)
	held.server.Endpoint = proxy.URL
	go func() {
		_, err := held.try(t.Context(), "restore masters --as first")
		first <- err
	}()
	r.until("the first restore's start", waits.Load)
	backupAnswer[any](v, "restore masters --as second")

	if err := <-first; err == nil || !strings.Contains(err.Error(), "does not fit") {
		t.Errorf("the first restore gives %v", err)
	}
	if left := v.halfRestored(); len(left) > 0 {
		t.Fatalf("it left %s", left[0].Name)
	}
}
