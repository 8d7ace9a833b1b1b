package gateway

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/gateway/traffic"
)

func TestEveryErrorIsLoggedOnceInFewLines(t *testing.T) {
	var out strings.Builder
	var table traffic.Table
	log := errorLog{log: slog.New(slog.NewTextHandler(&out, nil))}
	for second := range 30 {
		now := time.Unix(int64(second), 0)
		if second < 5 {
			var served wire.Served
			served.Failed[wire.NoRoute] = 2
			table.Add(now, wire.Use{Volume: "v", Client: "edit1"}, &served)
		}
		table.Sample(now, nil)
		log.afterSample(now, &table)
	}
	lines := strings.Split(strings.TrimSpace(out.String()), "\n")
	if len(lines) != 2 || !strings.HasSuffix(lines[0], "errors=2 worst_client=edit1 volume=v") || !strings.Contains(lines[1], "errors=8 ") {
		t.Errorf("the log is %q", lines)
	}
}
