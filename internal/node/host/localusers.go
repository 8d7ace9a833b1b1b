package host

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
)

// usersOnly is a listener on loopback that hangs up on all but some users. A port has no
// owner or mode, and whoever is served there has the use of this process's credential.
type usersOnly struct {
	net.Listener
	users  []userID
	log    *slog.Logger
	logged map[string]bool // the refusals that have been logged
}

// OnlyUsers wraps a listener on loopback, to serve only root, this process's user, and those with the given names or numbers.
func OnlyUsers(names []string, log *slog.Logger) (wrap func(net.Listener) net.Listener, _ error) {
	users, err := lookUpUsers(names)
	return func(l net.Listener) net.Listener {
		return &usersOnly{Listener: l, users: users, log: log, logged: map[string]bool{}}
	}, err
}

func (l *usersOnly) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		owner, err := peerOwner(conn)
		if err == nil && slices.Contains(l.users, owner) {
			return conn, nil
		}
		_ = conn.Close()
		refusal := fmt.Sprintf("refused a client of user %v: to admit it, add --allow-user %[1]v", owner)
		if err != nil {
			refusal = fmt.Sprintf("refused a client whose user is unknown (%v): if that lasts, %s", err, unknownUserRemedy)
		}
		if !errors.Is(err, errPeerClosed) && !l.logged[refusal] {
			l.logged[refusal] = true
			l.log.Warn(refusal)
		}
	}
}

var errPeerClosed = errors.New("the client has closed its socket")
