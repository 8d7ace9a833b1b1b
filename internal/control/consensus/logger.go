package consensus

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// raftLogger sends Raft's running commentary to the debug level. The loop
// itself logs what an operator needs.
func raftLogger(log *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(log.Handler(), slog.LevelDebug)}
}
