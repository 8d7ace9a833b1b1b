package web

import (
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
)

const contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// guard keeps other web sites from using the page through its user's browser.
//
//   - A site can make the browser post to us. The browser then says where the
//     request came from, and CrossOriginProtection refuses it.
//   - A site can point its own name at 127.0.0.1, and so become our origin. The
//     Host header still has that name. With a password the name does not
//     matter, since the browser keeps a password for one name only.
//   - A site can frame us and lure a click onto Cut. The content policy forbids frames.
func guard(password string, next http.Handler) http.Handler {
	next = http.NewCrossOriginProtection().Handler(next)
	want := sha256.Sum256([]byte(password))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", contentPolicy)
		h.Set("Cross-Origin-Resource-Policy", "same-origin")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "same-origin")
		h.Set("Cache-Control", "no-store")
		_, given, _ := r.BasicAuth()
		got := sha256.Sum256([]byte(given))
		switch {
		case password == "" && !namesLoopback(r.Host):
			http.Error(w, "open this page as localhost or 127.0.0.1", http.StatusForbidden)
		case password != "" && subtle.ConstantTimeCompare(got[:], want[:]) != 1:
			h.Set("WWW-Authenticate", `Basic realm="Causeway", charset="UTF-8"`)
			http.Error(w, "give any user name, and the page's password", http.StatusUnauthorized)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

func namesLoopback(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	ip, err := netip.ParseAddr(name)
	return name == "localhost" || err == nil && ip.IsLoopback()
}
