package placement

import (
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

func TestReadmittingAToolForgetsNoSavedGuestOfItsTag(t *testing.T) {
	for name, next := range map[string]string{"the tool": "/vm", "a stranger": "/other"} {
		f := withVolume(t, false, 1)
		f.arrive("/vm", asTool).end(false)
		f.mustTurn("/vm", asRun(1))
		f.expect("the outdated tool", f.arrive("/vm", asTool).answer.Refusal, wire.Interrupted)
		f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/vm"}})
		f.mustTurn(next, asTool)
		f.expect("the saved guest after a write by "+name, f.arrive("/vm", asRun(2)).answer.Refusal, wire.Interrupted)
		f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/vm"}})
		f.mustTurn("/vm", asRun(3))
	}
}

func TestAGuestThatAReadmissionKeepsStartsAgain(t *testing.T) {
	f := withVolume(t, false, 1)
	f.arrive("/vm", asTool).end(false)
	f.mustTurn("/vm", asRun(1))
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/vm"}})
	f.mustTurn("/vm", asRun(2))
}
