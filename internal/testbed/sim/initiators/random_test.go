package initiators

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster/iqn"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/testbed/iscsiclient"
	"causeway/internal/testbed/sim"
)

// workstation is an initiator that has one session at a time, and keeps its cache until it logs out.
type workstation struct {
	host    string
	portals []string
	session *iscsiclient.Client
	relay   *relay
	// cached is set from its first writable login to its logout, and stale once another's write has landed in that time.
	cached, stale bool
}

// sentWrite is numbered by its place in history.writes, and that number is its data.
type sentWrite struct {
	by    *workstation
	stale bool
	// aborted is set once its abort has been answered.
	aborted bool
}

// history is a random one, of logins, writes, lost sessions and late deliveries.
type history struct {
	*sim.Story
	random  *rand.Rand
	shared  bool
	detach  func()
	all     []*workstation
	givenUp []*relay
	writes  []sentWrite
	landed  int
	owner   *workstation // from an acknowledged write to its logout
	steps   []string
}

func (h *history) failf(format string, args ...any) {
	h.Helper()
	h.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(h.steps, "\n"))
}

func (h *history) notef(format string, args ...any) {
	h.steps = append(h.steps, fmt.Sprintf(format, args...))
}

func (h *history) logIn(w *workstation) {
	portal := w.portals[h.random.IntN(len(w.portals))]
	conn, err := h.Net.Host(w.host).Dial(h.Context(), portal+":iscsi")
	if err != nil {
		return
	}
	r := &relay{Conn: conn}
	c, err := iscsiclient.Login(r, nameOf(w.host), iqn.Target{Volume: "v"}.String())
	if err != nil {
		h.notef("%s cannot log in at %s: %v", w.host, portal, err)
		return
	}
	h.Cleanup(c.Drop)
	protected, err := c.WriteProtected()
	h.notef("%s logs in at %s: protected %v, %v", w.host, portal, protected, err)
	h.checkOwner(w, protected)
	w.session, w.relay, w.cached = c, r, w.cached || !protected && err == nil
	if protected && h.random.IntN(4) > 0 {
		h.logOut(w)
	}
}

func (h *history) logOut(w *workstation) {
	err := w.session.Logout()
	h.notef("%s logs out: %v", w.host, err)
	w.session = nil
	h.unmount(w)
	h.readmit()
}

func (h *history) checkOwner(w *workstation, refused bool) {
	if refused && h.owner == w {
		h.failf("the owner, %s, may not write", w.host)
	}
}

func (h *history) unmount(w *workstation) {
	w.cached, w.stale = false, false
	if h.owner == w {
		h.owner = nil
	}
}

func (h *history) prepareWrite(w *workstation) *iscsiclient.Task {
	h.writes = append(h.writes, sentWrite{by: w, stale: w.stale})
	data := make([]byte, 512)
	pdu.Order.PutUint32(data, uint32(len(h.writes)-1))
	return w.session.Write(512, data)
}

// land checks a write that is known to have taken effect.
func (h *history) land(number int) {
	write := h.writes[number]
	switch {
	case number == h.landed:
		return
	case number < h.landed && (!h.shared || write.by == h.writes[h.landed].by):
		h.failf("write %d landed on write %d", number, h.landed)
	case write.aborted:
		h.failf("write %d landed after its abort", number)
	case write.stale && !h.shared:
		h.failf("write %d landed, from an outdated cache", number)
	}
	h.landed = number
	for _, w := range h.all {
		w.stale = w.stale || w.cached && w != write.by
	}
}

func (h *history) look() {
	viewer := logInOn(h.Story, dial(h.Story, "w4", "g3"), nameOf("w4"), true)
	read := viewer.Read(512, 512)
	h.Must(read.Do())
	h.Must(viewer.Logout())
	h.land(int(pdu.Order.Uint32(read.In)))
}

// giveUp leaves a session, whose relay still has whatever was sent since it paused.
func (h *history) giveUp(w *workstation) {
	w.session.Deaf.Store(true)
	h.givenUp = append(h.givenUp, w.relay)
	w.session = nil
}

func (h *history) act(w *workstation) {
	switch choice := h.random.IntN(13); {
	case w.session == nil:
		h.logIn(w)
	case choice < 4:
		err := h.prepareWrite(w).Do()
		h.notef("%s writes %d: %v", w.host, len(h.writes)-1, err)
		h.checkOwner(w, err == writeProtected)
		if err == nil {
			h.owner = w
			h.land(len(h.writes) - 1)
		}
		if err == iscsiclient.ErrClosed {
			w.session = nil
		}
	case choice < 6:
		h.logOut(w)
	case choice < 8:
		h.notef("%s drops its connection", w.host)
		w.session.Drop()
		w.session = nil
	case choice == 8:
		h.notef("%s logs out into a paused relay", w.host)
		w.relay.pause()
		w.session.Prepare(pdu.New(pdu.Logout|pdu.Immediate, pdu.Final, 0), nil).Start()
		h.giveUp(w)
		h.unmount(w)
	case choice == 9:
		w.relay.pause()
		h.prepareWrite(w).Start()
		h.notef("%s writes %d into a paused relay", w.host, len(h.writes)-1)
		h.giveUp(w)
	case choice == 10:
		h.abortAWrite(w)
	default: // the relay keeps only the answer to any ping that the write brings
		h.prepareWrite(w).Start()
		w.relay.pause()
		h.notef("%s writes %d, and its relay pauses", w.host, len(h.writes)-1)
		time.Sleep(time.Duration(h.random.IntN(50)) * time.Millisecond)
		h.giveUp(w)
	}
}

func (h *history) abortAWrite(w *workstation) {
	write, number := h.prepareWrite(w).Start(), len(h.writes)-1
	err := w.session.Manage(iscsiclient.AbortTask, write).Do()
	h.notef("%s writes %d, and aborts it: %v", w.host, number, err)
	h.look()
	h.writes[number].aborted = err == nil && !write.Ended()
	if err != nil {
		w.session = nil
	}
}

func (h *history) step() {
	gateway := fmt.Sprint("g", 1+h.random.IntN(2))
	switch choice := h.random.IntN(80); {
	case choice == 0:
		h.notef("%s restarts", gateway)
		h.Restart(gateway)
	case choice < 3:
		outage := time.Duration(h.random.IntN(25_000)) * time.Millisecond
		h.notef("%s is cut off for %v", gateway, outage)
		h.Isolate(true, gateway)
		heal := time.AfterFunc(outage, func() { h.Isolate(false, gateway) })
		h.Cleanup(func() { heal.Stop() })
	case choice < 9 && len(h.givenUp) > 0:
		at := h.random.IntN(len(h.givenUp))
		h.notef("relay %d of %d delivers", at, len(h.givenUp))
		_ = h.givenUp[at].deliver() // its gateway may have hung up
		time.Sleep(100 * time.Millisecond)
		_ = h.givenUp[at].Close()
		h.givenUp = append(h.givenUp[:at], h.givenUp[at+1:]...)
	case choice == 9:
		h.notef("the leader restarts")
		h.Restart(h.Leader())
	case choice == 10:
		pause := time.Duration(h.random.IntN(5000)) * time.Millisecond
		h.notef("%s is paused for %v", gateway, pause)
		h.Must(h.Pause(gateway, true))
		resume := time.AfterFunc(pause, func() { _ = h.Pause(gateway, false) }) // it may have restarted
		h.Cleanup(func() { resume.Stop() })
	case choice == 11:
		h.notef("attach restarts")
		h.detach()
		time.Sleep(10 * time.Second) // it waits for its silent sessions
		_, h.detach = h.Socket("w3")
	default:
		h.act(h.all[h.random.IntN(len(h.all))])
	}
}

// readmit clears the workstations that have logged out, as the manual allows.
func (h *history) readmit() {
	for _, identity := range h.Volume().Outdated {
		for _, w := range h.all {
			if !w.cached && w.session == nil && strings.Contains(identity, "iscsi-"+w.host) {
				_, err := h.Admin().Readmit(h.Context(), "v", identity)
				h.notef("%s is readmitted: %v", identity, err)
			}
		}
	}
}

func TestNoOldCacheOrGivenUpWriteLandsInRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			shared := seed%4 == 3
			sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
				gateways := []string{"g1", "g2"}
				h := &history{Story: s, random: rand.New(rand.NewPCG(seed, 0)), shared: shared, writes: []sentWrite{{}}}
				h.all = []*workstation{{host: "w1", portals: gateways}, {host: "w2", portals: gateways}, {host: "w3", portals: []string{"w3"}}}
				_, h.detach = s.Socket("w3")
				defer func() { h.detach() }()
				for range 200 {
					h.step()
					h.look()
				}
			})
		})
	}
}
