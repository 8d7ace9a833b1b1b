package web

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/control/admin"
)

func TestALongListShowsAnOutageThatTheStatusHasShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(3, 12, 3)
		f.populate(9000)
		mux := http.NewServeMux()
		serveLists(mux, admin.NewClient(f))
		poll := func() (worst string) {
			var list struct{ Rows []struct{ Health string } }
			for _, path := range []string{"/api/status", "/api/volumes?search=reel8999"} {
				w := httptest.NewRecorder()
				mux.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
				if err := json.Unmarshal(w.Body.Bytes(), &list); err != nil {
					t.Fatal(err)
				}
			}
			return list.Rows[0].Health
		}
		poll()
		f.status.Units.Unavailable, f.volumes[8999].Units = 1, admin.UnitCounts{Total: 1, Unavailable: 1}
		if time.Sleep(soonestAgain); poll() != "unavailable" {
			t.Error("the list is as it was")
		}
	})
}
