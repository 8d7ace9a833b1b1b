package place

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"
)

// coldObject answers for one object as S3's reference says.
type coldObject struct {
	// expires is when its recalled copy does. It is zero while there is none.
	expires time.Time
	// intelligent refuses Days. endsAtPost ends its recall just before the next request for one.
	intelligent, endsAtPost bool

	mu       sync.Mutex
	active   bool
	accepted int
}

func (o *coldObject) ServeHTTP(w http.ResponseWriter, q *http.Request) {
	o.mu.Lock()
	defer o.mu.Unlock()
	refuse := func(status int, code string) {
		w.WriteHeader(status)
		_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	}
	body, _ := io.ReadAll(q.Body)
	switch isRecall := q.Method == http.MethodPost; {
	case isRecall && o.endsAtPost:
		o.active = true
		refuse(http.StatusForbidden, "ObjectAlreadyInActiveTierError")
	case isRecall && o.intelligent == strings.Contains(string(body), "<Days>"):
		refuse(http.StatusBadRequest, "InvalidArgument")
	case isRecall:
		o.accepted++
		w.WriteHeader(http.StatusAccepted)
	case o.expires.IsZero() && !o.active:
		refuse(http.StatusForbidden, invalidObjectState)
	default:
		if !o.active {
			w.Header().Set("X-Amz-Restore", fmt.Sprintf(`ongoing-request="false", expiry-date=%q`, o.expires.UTC().Format(http.TimeFormat)))
		}
		http.ServeContent(w, q, "", time.Now(), strings.NewReader("data"))
	}
}

func TestARecallSuitsItsObject(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		object   *coldObject
		ready    bool
		accepted int
	}{
		"archived":                 {&coldObject{}, false, 1},
		"a copy that expires soon": {&coldObject{expires: time.Now().Add(day)}, true, 1},
		"a copy that lasts":        {&coldObject{expires: time.Now().Add(7 * day)}, true, 0},
		"a class with no days":     {&coldObject{intelligent: true}, false, 1},
		"a recall that just ended": {&coldObject{intelligent: true, endsAtPost: true}, true, 0},
	} {
		server := httptest.NewServer(c.object)
		p, err := Open("s3://vault/site", Server{Endpoint: server.URL, Region: "here", AccessKey: "a", SecretKey: "b"})
		if err != nil {
			t.Fatal(err)
		}
		ready, err := p.(Tiered).Recall(t.Context(), "pack", Recall{Tier: "Bulk", Days: 7})
		if server.Close(); err != nil || ready != c.ready || c.object.accepted != c.accepted {
			t.Errorf("%s: got %v, %v, after %d recalls", name, ready, err, c.object.accepted)
		}
	}
}
