package node

import (
	"log/slog"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
)

func TestAReplacedDiskDoesNotOfferItsSuccessorForUnmounting(t *testing.T) {
	var said strings.Builder
	log := slog.New(slog.NewTextHandler(&said, nil))
	old := &bay{settings: new(config.Node), log: log}
	old.settings.Dir = "/old"
	b := &bays{process: &process{log: log}, listed: map[cluster.Bay]*bay{}}
	if b.logStopped(old); !strings.Contains(said.String(), "can be unmounted") {
		t.Errorf("with no successor it says %q", &said)
	}
	said.Reset()
	b.listed[old.settings.Bay()] = &bay{settings: new(config.Node), log: log}
	if b.logStopped(old); strings.Contains(said.String(), "can be unmounted") || !strings.Contains(said.String(), "/old") {
		t.Errorf("beside a successor it says %q", &said)
	}
}
