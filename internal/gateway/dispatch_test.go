package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
)

// nowhere is a router that never has a route.
type nowhere struct{}

func (nowhere) route(*piece) (hop, wire.Code)           { return hop{}, wire.OK }
func (nowhere) answered(*piece, wire.Code, []byte) bool { return false }
func (nowhere) waiting([]*piece, time.Time)             {}
func (nowhere) queueAllowance() time.Duration           { return 0 }

func TestDeadlineIsNotSpentByTheGatewaysOwnPause(t *testing.T) {
	const deadline = 15 * time.Second
	for pause, want := range map[time.Duration]time.Duration{0: deadline, 5 * time.Second: deadline, time.Minute: time.Minute + grace} {
		synctest.Test(t, func(t *testing.T) {
			d, began := newDispatcher(nowhere{}), time.Now()
			var took time.Duration
			d.submit(&piece{terms: terms{}.lasting(began, deadline), done: func(wire.Code, []byte, buf.Buf) { took = time.Since(began) }})
			for time.Sleep(pause); took == 0; time.Sleep(reviewEvery) {
				d.review(false)
			}
			if took < want || took > want+2*reviewEvery {
				t.Errorf("after a pause of %v the piece failed at %v, want %v", pause, took, want)
			}
		})
	}
}
