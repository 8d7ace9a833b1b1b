package web

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestVisitorsShareAnAnswerUntilItIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked := 0
		s := shared[int]{ask: func(context.Context) (int, time.Duration, error) {
			asked++
			return asked, time.Second, nil
		}}
		for want := 1; want <= 2; want++ {
			var listedClients sync.WaitGroup
			for range 20 {
				listedClients.Go(func() {
					if got, err := s.get(t.Context()); got != want || err != nil {
						t.Errorf("got answer %d and %v, want %d", got, err, want)
					}
				})
			}
			listedClients.Wait()
			time.Sleep(2 * time.Second)
		}
	})
}
