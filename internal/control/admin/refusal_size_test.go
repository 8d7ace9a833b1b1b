package admin

import (
	"strings"
	"testing"
)

func TestNoRefusalPutsALongTextIntoTheLog(t *testing.T) {
	long := strings.Repeat("1", 1<<20)
	simulate(t, func(t *testing.T, f *fleet) {
		e := f.callAs(1, opResizeVolume.name, `{"name":"a","size":`+long+`}`).Error
		if e == nil || e.Code != Invalid || len(e.Message) > maxText {
			t.Errorf("a long number gets %.200v", e)
		}
		leader, _ := f.roles()
		if entry := f.services[leader].refusal(Call{}, errorf(Invalid, "%s", long)); len(entry.Refusal) > maxText {
			t.Errorf("an entry has a refusal of %d bytes", len(entry.Refusal))
		}
	})
}
