package admin

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
)

// fullManager runs, and cannot answer.
type fullManager struct{}

func (fullManager) Call(context.Context, Call) (Reply, error) {
	return Reply{Error: errorf(Unavailable, "m1 cannot write its log")}, nil
}

func TestAManagerThatGivesItsReasonIsNotTakenForStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := NewClient(fullManager{}).Status(t.Context()); err == nil || err.Error() != "m1 cannot write its log" {
			t.Errorf("status gives %v", err)
		}
	})
}

func TestARemovalSaysThatTheTrashIsInItsWay(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		must(f.DeleteVolume(t.Context(), f.create("a"), DeleteOptions{Force: true}))(t)
		if _, err := f.Remove(t.Context(), "s1"); err == nil || !strings.Contains(err.Error(), "empty-trash") {
			t.Errorf("the removal gives %v", err)
		}
	})
}
