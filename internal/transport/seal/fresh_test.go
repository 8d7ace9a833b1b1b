package seal

import (
	"fmt"
	"testing"
)

// repeating returns a generator that goes round some words.
func repeating(ok bool, words ...uint64) generator {
	calls := 0
	return func() (uint64, bool) {
		calls++
		return words[calls%len(words)], ok
	}
}

func TestBodiesOfTwoHistoriesShareNoKey(t *testing.T) {
	var drawn BodyKey // the same in both, as after a revert
	draw(drawn[:])
	for name, history := range map[string]func() generator{
		"this processor's":  func() generator { return processorWord },
		"one that fails":    func() generator { return repeating(false, 1, 2, 3) },
		"all ones":          func() generator { return repeating(true, ^uint64(0)) },
		"some zeros":        func() generator { return repeating(true, 1, 2, 0) },
		"one that is stuck": func() generator { return repeating(true, 7) },
		"a short cycle":     func() generator { return repeating(true, 7, 8) },
	} {
		if drawn.forBody(GCM, forgotten, history()) == drawn.forBody(GCM, repeated, history()) {
			t.Errorf("%s: they share one", name)
		}
	}
}

func TestNoKeyServesTwoSuites(t *testing.T) {
	var drawn BodyKey // the same in both, as after a revert
	for _, works := range []bool{true, false} {
		if drawn.forBody(GCM, repeated, repeating(works, 1, 2, 3)) == drawn.forBody(AEGIS, repeated, repeating(works, 1, 2, 3)) {
			t.Errorf("one does, when it is %t that the processor's generator works", works)
		}
	}
}

func TestTheProcessorsBitsAloneDoNotGiveAKey(t *testing.T) {
	body := []byte("a frame of film")
	first, second := BodyKey{1}, BodyKey{2}
	key := first.forBody(GCM, body, repeating(true, 1, 2, 3))
	if key == second.forBody(GCM, body, repeating(true, 1, 2, 3)) {
		t.Error("the key does not depend on what was drawn")
	}
	if key == first.forBody(GCM, body, repeating(true, 1, 2, 4)) {
		t.Error("the key does not depend on the processor's bits")
	}
}

func BenchmarkBodyKey(b *testing.B) {
	var drawn BodyKey
	for _, size := range []int{20 << 10, 64 << 10, 1 << 20} {
		body := make([]byte, size)
		b.Run(fmt.Sprint("pass/", size), func(b *testing.B) {
			for b.Loop() {
				drawn.boundTo(GCM, body)
			}
		})
		b.Run(fmt.Sprint("chosen/", size), func(b *testing.B) {
			for b.Loop() {
				drawn.forBody(GCM, body, processorWord)
			}
		})
	}
}
