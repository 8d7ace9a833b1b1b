package attachcmd

import (
	"errors"
	"net"
	"os"
)

// notifyReady tells systemd that a unit of Type=notify has started, as
// sd_notify(3) describes. Outside such a unit it does nothing.
func notifyReady() error {
	path := os.Getenv("NOTIFY_SOCKET")
	if path == "" {
		return nil
	}
	conn, err := net.Dial("unixgram", path)
	if err != nil {
		return err
	}
	_, err = conn.Write([]byte("READY=1"))
	return errors.Join(err, conn.Close())
}
