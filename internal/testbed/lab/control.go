package lab

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"syscall"
	"time"

	"causeway/internal/base/unixsock"
	"causeway/internal/cluster"
)

// controlVersion changes whenever a field of request or response changes its meaning. An older supervisor ignores new fields.
const controlVersion = 1

// controlTimeout is far above what any request takes.
const controlTimeout = 2 * time.Minute

type op string

const (
	opInfo     op = "info"
	opCut      op = "cut"
	opHeal     op = "heal"
	opHealAll  op = "heal-all"
	opKill     op = "kill"
	opStop     op = "stop"
	opPause    op = "pause"
	opResume   op = "resume"
	opStart    op = "start"
	opWipe     op = "wipe"
	opThrottle op = "throttle"
	opAdd      op = "add"
	opRemove   op = "remove"
	opDown     op = "down"
)

// request is the one message that a connection to the control socket carries.
type request struct {
	Version int
	Op      op
	Nodes   string
	Pairs   []Pair
	Fault   Fault
	Rate    int64
	Way     Way
	Role    cluster.Role
	Rack    string
	Machine string
}

type response struct {
	Info  Info
	Error string
}

func (l *Lab) do(q request) error {
	_, err := l.call(q)
	return err
}

func (l *Lab) call(q request) (Info, error) {
	conn, err := unixsock.Dial(l.dir.socket())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return Info{}, fmt.Errorf("the lab in %s %w", l.dir, ErrNotRunning)
	} else if err != nil {
		return Info{}, err
	}
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(controlTimeout))
	q.Version = controlVersion
	var a response
	if err = gob.NewEncoder(conn).Encode(q); err == nil {
		err = gob.NewDecoder(conn).Decode(&a)
	}
	if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		return Info{}, fmt.Errorf("the lab's supervisor does not answer: see %s", l.dir.log(supervisorName))
	} else if err != nil { // it was stopping
		return Info{}, fmt.Errorf("the lab in %s %w", l.dir, ErrNotRunning)
	}
	if a.Error != "" {
		return Info{}, errors.New(a.Error)
	}
	return a.Info, nil
}

// serveControl answers requests until the listener is closed.
func serveControl(l net.Listener, handle func(request) (Info, error)) {
	for {
		conn, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		go func() {
			defer func() { _ = conn.Close() }()
			_ = conn.SetDeadline(time.Now().Add(controlTimeout))
			var q request
			var a response
			if gob.NewDecoder(conn).Decode(&q) != nil {
				return
			}
			var err error
			if q.Version != controlVersion && q.Op != opDown {
				err = errors.New("another version of causeway started this lab: run `causeway down`, then `causeway up`")
			} else {
				a.Info, err = handle(q)
			}
			if err != nil {
				a.Error = err.Error()
			}
			_ = gob.NewEncoder(conn).Encode(a)
		}()
	}
}
