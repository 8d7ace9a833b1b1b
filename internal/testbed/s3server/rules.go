package s3server

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"

	"causeway/internal/backup/place"
)

// Rules plays, in front of a server, the parts of S3 that it lacks: an archive class, and a policy that demands encryption.
type Rules struct {
	// RecallTakes is how long a recall takes.
	RecallTakes time.Duration

	mu sync.Mutex
	// readableAt has the path of each archived object, and the zero time until it is recalled.
	readableAt map[string]time.Time
}

// Before returns the way to a server through the rules.
func (r *Rules) Before(t *testing.T, s place.Server) place.Server {
	target, err := url.Parse(s.Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	r.readableAt = map[string]time.Time{}
	forward := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		status, code := r.judge(q)
		if status == 0 {
			forward.ServeHTTP(w, q)
			return
		}
		if w.WriteHeader(status); code != "" {
			_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
		}
	}))
	t.Cleanup(proxy.Close)
	s.Endpoint = proxy.URL
	return s
}

// judge returns the answer that S3's reference gives to a request, or zero to pass it on.
func (r *Rules) judge(q *http.Request) (status int, code string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	at, archived := r.readableAt[q.URL.Path]
	readable := !archived || !at.IsZero() && time.Now().After(at)
	isRecall := q.Method == http.MethodPost && q.URL.Query().Has("restore")
	switch {
	case q.Method == http.MethodPut && q.Header.Get("X-Amz-Server-Side-Encryption") == "":
		return http.StatusForbidden, "AccessDenied"
	case q.Method == http.MethodPut && q.Header.Get("X-Amz-Storage-Class") == "DEEP_ARCHIVE":
		r.readableAt[q.URL.Path] = time.Time{}
	case q.Method == http.MethodGet && !readable, isRecall && !archived:
		return http.StatusForbidden, "InvalidObjectState"
	case isRecall && readable:
		return http.StatusOK, ""
	case isRecall && !at.IsZero():
		return http.StatusConflict, "RestoreAlreadyInProgress"
	case isRecall:
		r.readableAt[q.URL.Path] = time.Now().Add(r.RecallTakes)
		return http.StatusAccepted, ""
	}
	return 0, ""
}
