package procs

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALongTurnOpensTheGateForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Governor
		gate := &gate{turns: make(chan struct{})}
		g.gate.Store(gate)
		turnAfter := func(wait time.Duration) {
			g.NoteSmall()
			time.AfterFunc(wait, func() { gate.turns <- struct{}{} })
			g.GiveWay()
		}
		turnAfter(longestTurn)
		if !g.Mixed() {
			t.Fatal("a turn within the limit opened the gate")
		}
		turnAfter(longestTurn + time.Millisecond)
		for range starvedLooks {
			if g.Mixed() {
				t.Fatal("a starved process still holds large work back")
			}
			gate.look()
			g.NoteSmall()
		}
		if !g.Mixed() {
			t.Fatal("the gate stayed open")
		}
	})
}
