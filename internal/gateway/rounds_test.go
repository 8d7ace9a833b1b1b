package gateway

import (
	"testing"
	"testing/synctest"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
)

// A dropped primary that is cut from the managers does without them, and acknowledges a repeated write again.
func TestNoAnswerCountsFromATermThatTheUnitHasLeftBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDispatcher(nowhere{})
		var answers []wire.Code
		p := newPiece(wire.IO{Op: wire.Write}, terms{})
		p.done = func(code wire.Code, _ []byte, _ buf.Buf) { answers = append(answers, code) }
		d.rounds = &rounds{d: d, routes: new(routes)}
		dropped, survivor := wire.Receipt{Head: cluster.Head{Epoch: 3, Seq: 9}, Since: 3}, wire.Receipt{Since: 4}

		w := d.rounds.await(p, telling)
		w.receipt = dropped
		w.RoundEnded(member.Outcome{Verdict: member.PastLimit})
		for want, receipt := range []wire.Receipt{dropped, survivor} {
			d.answer(p, p.attempt, preamble{}, wire.OK, receipt.Append(nil), buf.Buf{})
			if synctest.Wait(); len(answers) != want {
				t.Fatalf("after the receipt %+v the answers are %v", receipt, answers)
			}
		}
	})
}
