package node

import (
	"log/slog"
	"net/http"
	"runtime/debug"
)

// logPanics reports a handler's panic as an error. The HTTP server would log it among its clients' mistakes, which only debugging shows.
func logPanics(log *slog.Logger, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			if broken := recover(); broken != nil {
				log.Error("a bug ended an HTTP request", "path", r.URL.Path, "panic", broken, "stack", string(debug.Stack()))
				panic(http.ErrAbortHandler)
			}
		}()
		handler.ServeHTTP(w, r)
	})
}
