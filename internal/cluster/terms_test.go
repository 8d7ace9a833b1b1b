package cluster

import (
	"math/rand/v2"
	"testing"
)

func TestTermsDropOnlyWhatHidesNoLoss(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var all, kept Terms
	for since := range Epoch(2000) {
		term := Term{Since: since + 1, Inherited: Head{since, 7}, Wrote: random.IntN(400) == 0, Unbroken: random.IntN(20) > 0}
		all, kept = append(all, term), kept.With(term)
	}
	broken := 0
	for _, term := range all[1:] {
		if term.Unbroken {
			continue
		}
		broken++
		whole, short := all.After(term.Since-1), kept.After(term.Since-1)
		if short[0].Inherited != whole[0].Inherited || short.Wrote() != whole.Wrote() || kept.Forgot(term.Since-1) {
			t.Fatalf("a receipt from just before %+v is held against %+v", term, short[0])
		}
	}
	if len(kept) > broken+RecentTerms {
		t.Errorf("%d terms are kept, of which only %d can hide a loss", len(kept), broken)
	}
}

func TestAFullListOfTermsKnowsWhatItForgot(t *testing.T) {
	var terms Terms
	for since := range Epoch(MaxTerms + 5) {
		terms = terms.With(Term{Since: since + 1})
	}
	if len(terms) != MaxTerms || !terms.Forgot(5) || terms.Forgot(6) {
		t.Errorf("%d terms are kept, from %d on", len(terms), terms[0].Since)
	}
}
