package iscsi_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/testbed/iscsiclient"
	"causeway/internal/testbed/known"
)

// answersPingBehind starts some reads, and then pings as libiscsi does: with a command number.
func answersPingBehind(c *iscsiclient.Client, reads int) bool {
	for range reads {
		c.Read(0, 512).Start()
	}
	h := pdu.New(pdu.NopOut, pdu.Final, 0)
	h.Set(pdu.TransferTag, pdu.NoTag)
	var answered atomic.Bool
	go func() { answered.Store(c.Prepare(h, nil).Do() == nil) }()
	synctest.Wait()
	return answered.Load()
}

// QEMU drops a session that leaves three pings unanswered. Each session here needs the memory that the last has given back.
func TestANumberedPingIsAnsweredBehindADeepQueue(t *testing.T) {
	withRig(t, func(r *rig) {
		for _, c := range []*iscsiclient.Client{r.login(), r.login()} {
			r.hold()
			for _, reads := range []int{100, 28, 896, 3000} {
				if !answersPingBehind(c, reads) {
					r.Errorf("a ping got no answer behind %d more reads", reads)
				}
			}
			r.release()
			synctest.Wait()
		}
	})
}

func TestANumberedPingIsAnsweredBehindAnyQueue(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.login()
		r.hold()
		known.Bug(r, known.Always, !answersPingBehind(c, 5000), "5,000 reads close the window to it")
		r.release()
	})
}

func TestADeepQueueOfLargeWritesLeavesRoomToWidenOtherSessions(t *testing.T) {
	withRig(t, func(r *rig) {
		greedy, other := r.login(), r.login()
		r.hold()
		data := make([]byte, 64<<10)
		for range 1500 {
			greedy.Write(0, data).Start()
		}
		synctest.Wait()
		if !answersPingBehind(other, 256) {
			r.Error("a ping got no answer behind 256 reads")
		}
		r.release()
	})
}
