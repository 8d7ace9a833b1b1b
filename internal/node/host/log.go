package host

import (
	"io"
	"log/slog"
	"os/signal"
	"syscall"

	"causeway/internal/base/logqueue"
)

// OpenLog returns the log of a process that serves. Its reader can neither hold the process up nor end it.
// Call flush once, at the end.
func OpenLog(out io.Writer, level slog.Leveler, json bool, attrs ...slog.Attr) (log *slog.Logger, flush func()) {
	signal.Ignore(syscall.SIGPIPE) // or Go ends the process when standard error has no reader
	options := &slog.HandlerOptions{Level: level}
	return logqueue.New(out, func(w io.Writer) slog.Handler {
		if json {
			return slog.NewJSONHandler(w, options).WithAttrs(attrs)
		}
		return slog.NewTextHandler(w, options).WithAttrs(attrs)
	})
}
