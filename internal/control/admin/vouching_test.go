package admin

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/testbed/known"
)

// standIn is a manager in a cluster file. It holds the credential of that name, and gives one answer to everything.
type standIn struct {
	name   string
	answer http.HandlerFunc
}

func saying(reply Reply) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(standingHeader, string(reply.standing))
		_ = json.NewEncoder(w).Encode(reply) // the client may have gone
	}
}

var (
	agrees       = saying(Reply{Result: []byte("null")})
	lacksALeader = saying(Reply{Result: []byte("null"), Stale: true})
	awaitsAdding = saying(Reply{Result: []byte("null"), Stale: true, standing: unjoined})
	ofAnother    = saying(Reply{Error: errorf(Unavailable, "another cluster"), standing: "foreign"})
	isRestoring  = saying(Reply{Error: &errRestoring})
)

func hangs(_ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body) // or the server would not notice that the client has gone
	<-r.Context().Done()
}

func hangsUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func clientOf(t *testing.T, managers ...standIn) *Client { return Dial(folderOf(t, managers...)) }

func folderOf(t *testing.T, managers ...standIn) (*pki.Credentials, *config.Cluster) {
	ca, dir := must(pki.NewCA())(t), t.TempDir()
	var file config.Cluster
	for i, m := range managers {
		own := must(ca.Issue(cluster.Identity{Name: m.name, Role: cluster.Manager}))(t)
		server := httptest.NewUnstartedServer(m.answer)
		server.Listener, server.Config.ErrorLog = tls.NewListener(server.Listener, own.ServerTLS()), log.New(io.Discard, "", 0)
		server.Start()
		t.Cleanup(server.Close)
		file.Managers = append(file.Managers, config.Endpoint{Name: fmt.Sprint("m", i+1), Address: server.Listener.Addr().String()})
	}
	must(dir, file.Save(dir))(t)
	return must(ca.Issue(cluster.Identity{Name: "ann", Role: cluster.Admin}))(t), must(config.LoadCluster(dir))(t)
}

func TestTheOthersSilenceVouchesForNoManager(t *testing.T) {
	var running sync.WaitGroup
	defer running.Wait()
	for name, others := range map[string][]standIn{
		"they hang":                      {{"m2", hangs}, {"m3", hangs}},
		"they are down":                  {{"m2", hangsUp}, {"m3", hangsUp}},
		"they may have missed the news":  {{"m2", lacksALeader}, {"m3", lacksALeader}},
		"they are being restored":        {{"m2", isRestoring}, {"m3", isRestoring}},
		"one is empty, and one down":     {{"m2", awaitsAdding}, {"m3", hangsUp}},
		"it has taken another's address": {{"m1", agrees}, {"m3", hangs}},
		"two of five are revoked":        {{"m2", agrees}, {"m3", hangs}, {"m4", hangs}, {"m5", hangs}},
	} {
		c := clientOf(t, append([]standIn{{"m1", agrees}}, others...)...)
		c.Timeout = 3 * othersWait
		running.Go(func() {
			if _, err := c.Revoke(t.Context(), Revocation{Names: []string{"edit-7"}}); err == nil {
				t.Errorf("%s: a command took m1's word", name)
			}
		})
		running.Go(func() {
			if _, err := c.Nodes(t.Context()); err == nil {
				t.Errorf("%s: a question took m1's word", name)
			}
		})
	}
}

func TestEnoughManagersVouchThoughSomeCannot(t *testing.T) {
	var running sync.WaitGroup
	defer running.Wait()
	awake := time.Now().Add(3 * othersWait)
	late := func(w http.ResponseWriter, r *http.Request) {
		if time.Now().Before(awake) {
			hangsUp(w, r)
		}
		agrees(w, r)
	}
	for name, others := range map[string][]standIn{
		"one hangs":                      {{"m2", hangs}, {"m3", agrees}},
		"one is late":                    {{"m2", hangs}, {"m3", late}},
		"it has replaced the other":      {{"m2", hangsUp}},
		"two wait to be added":           {{"m2", awaitsAdding}, {"m3", awaitsAdding}},
		"two are another cluster's":      {{"m2", ofAnother}, {"m3", ofAnother}},
		"two wait, and a member is down": {{"m2", agrees}, {"m3", hangsUp}, {"m4", awaitsAdding}, {"m5", awaitsAdding}},
	} {
		c := clientOf(t, append([]standIn{{"m1", agrees}}, others...)...)
		c.Timeout = time.Minute
		running.Go(func() {
			if _, err := c.Revoke(t.Context(), Revocation{Names: []string{"edit-7"}}); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestALoneManagerIsShownAsStaleAndCanBeReleased(t *testing.T) {
	c := clientOf(t, standIn{"m1", agrees}, standIn{"m2", hangsUp}, standIn{"m3", hangsUp})
	var warning string
	c.Timeout, c.Patience = time.Minute, 0
	c.AcceptStale, c.OnStale = true, func(why string) { warning = why }
	if s := must(c.Status(t.Context()))(t); !s.Stale || !strings.Contains(warning, "m2 and m3") {
		t.Errorf("stale is %v, and the warning %q", s.Stale, warning)
	}
	must(c.ReleaseManagers(t.Context()))(t)
}

func TestARestoresStatusIsNotStale(t *testing.T) {
	bare := func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) == opStatus.name {
			agrees(w, r)
		} else {
			isRestoring(w, r)
		}
	}
	c := clientOf(t, standIn{"m1", agrees}, standIn{"m2", bare}, standIn{"m3", bare})
	must(c.Status(t.Context()))(t)
	c.Timeout = othersWait
	if _, err := c.Revoke(t.Context(), Revocation{Names: []string{"edit-7"}}); err == nil {
		t.Error("what did for the status did for a command")
	}
}

// accusing is a leader that has revoked some names. It hangs up while it is down.
func accusing(down *atomic.Bool, names ...string) http.HandlerFunc {
	list, _ := json.Marshal(each(names, func(name string) RevokedName { return RevokedName{name, 20, "20"} })) // it always encodes
	return func(w http.ResponseWriter, r *http.Request) {
		switch {
		case down.Load():
			hangsUp(w, r)
		case path.Base(r.URL.Path) == opRevokedNames.name:
			saying(Reply{Result: list})(w, r)
		default:
			agrees(w, r)
		}
	}
}

func TestAManagersWordAgainstOthersStandsWhileItIsSilent(t *testing.T) {
	var honestDown, revokedDown atomic.Bool
	creds, file := folderOf(t, standIn{"m1", accusing(&revokedDown)}, standIn{"m2", accusing(&revokedDown)}, standIn{"m3", accusing(&honestDown, "m1", "m2")})
	revokedDown.Store(true)
	command := func(timeout time.Duration) error {
		c := Dial(creds, file)
		c.Timeout = timeout
		_, err := c.Revoke(t.Context(), Revocation{Names: []string{"edit-7"}})
		return err
	}
	// On a starved machine a command can time out before it has learnt anything.
	repeatUntil := func(what string, done func(error) bool) {
		for began := time.Now(); ; {
			err := command(3 * othersWait)
			if err == nil || time.Since(began) > time.Minute {
				t.Fatalf("before %s, a command gives %v", what, err)
			} else if done(err) {
				return
			}
		}
	}
	repeatUntil("m3 was heard", func(error) bool { return file.Heard(creds).Recall(0, "m3").Extent() > 0 })
	revokedDown.Store(false)
	honestDown.Store(true)
	repeatUntil("m3 was quoted", func(err error) bool {
		return strings.Contains(err.Error(), "m3 says that") && strings.Contains(err.Error(), "its word is in")
	})

	file.Managers = file.Managers[:2] // which is also the way to be rid of a false accuser
	if err := command(time.Minute); err != nil {
		t.Error(err)
	}
}

// They say just what two honest managers would while the third is down.
func TestRevokedManagersThatAreHalfOfThoseListedAreNotBelieved(t *testing.T) {
	c := clientOf(t, standIn{"m1", agrees}, standIn{"m2", agrees}, standIn{"m3", hangsUp})
	_, err := c.Revoke(t.Context(), Revocation{Names: []string{"edit-7"}})
	known.Bug(t, known.Always, err == nil, "the command took their word")
}
